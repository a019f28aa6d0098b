# S24: without a key, an edit of two numbers holds a colleague's addition

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It is **open**. Nothing is lost, since the addition waits for review.

**Cause.** Since the fix of S2, a row's place vouches for only one changed number.

**Why that fix stays.** The row of `sheets/keyless-row-replaced-in-place-takes-edit` also keeps its place and texts that no other has, and differs in two numbers. It is another thing, and silently took a colleague's correction, which is worse. Nothing tells the two files apart.

**Test.** `sheets/keyless-edit-of-two-numbers-holds-an-addition` fails.
