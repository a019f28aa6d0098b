# M80: a typed row took an edit after a round trip through a copy

**Found by** the tester of the last fixes of the page and SQL, a model. 0.3.0 has it too.

**How it showed.** One script deleted the weir, typed the spring in under its key, refilled the table from a copy, and brought the weir back by a query. A colleague's note about the weir landed on the spring.

**The cause.** Emptying the table ended the list of vacated keys. The refill then found the spring equal to itself in the edited table, and took it for the weir.

**The fix.** Only an insert lists a key, and no deletion ends the list. A row under a listed key is always compared with the committed one. See [M61](M61-typed-row-beside-a-refill.md).

**Test.** `merges/row-typed-before-a-round-trip-takes-an-edit`.

**The cost.** A row that is deleted and typed in again with other values, and then goes through a refill, now clashes with others' edits.
