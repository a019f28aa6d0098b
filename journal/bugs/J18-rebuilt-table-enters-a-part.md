# J18: a rebuilt table entered a part

**Found by** the tester of linked files, a model.

**How it showed.** `owners` was renamed, and made again in a later sync. The part then had its phone numbers.

**Cause.** See [the terms of a part](../terms-of-a-part.md).

**Fix.** That page has it too.

**Test.** `rebuilt-owners-enter-the-part`.

**Cost.** None.
