# S24: without a key, an edit of two numbers holds a colleague's addition

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It is **open**. Nothing is lost, since the addition waits for review.

**Cause.** Since the fix of S2, a row that has lost two values in a file is a guess.

**Why no fix is possible.** The row of `sheets/keyless-row-replaced-in-place-takes-edit` also keeps its place and texts that no other has, and differs in two numbers. It is another thing, and must not take a colleague's change. Only its being the last tells the two apart, and in a sorted sheet it would not be. See [the rule](../rows-without-a-key.md).

**Test.** `sheets/keyless-edit-of-two-numbers-holds-an-addition` fails. Its control corrects one number, and merges, as `TestOneCorrectedCellMergesWithAColleaguesEdit` shows too.
