# J17: a missing part was linked again as the whole survey

**Found by** the tester of linked files, a model.

**How it showed.** The file had been moved to a stick, and `link FILE` wrote every row under its name.

**Cause.** See [the terms of a part](../terms-of-a-part.md).

**Fix.** That page has it too.

**Test.** `missing-part-is-linked-again-as-the-whole`.

**Cost.** A whole file that 0.5.0 linked, and that is lost before its next refresh, needs `link --remove` once.
