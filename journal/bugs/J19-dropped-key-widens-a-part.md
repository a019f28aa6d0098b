# J19: a dropped foreign key widened a part

**Found by** the tester of linked files, a model.

**How it showed.** The part got this year's visits of every watershed.

**Cause.** See [the terms of a part](../terms-of-a-part.md).

**Fix.** That page has it too.

**Test.** `dropped-foreign-key-widens-a-part`.

**Cost.** The part is stale until the foreign key is back.
