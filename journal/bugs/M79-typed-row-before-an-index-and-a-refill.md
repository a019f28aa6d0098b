# M79: a typed row took a colleague's edit if a `CREATE` stood between it and the refill

**Found by** the second tester of the fixes of refills and holds, a model. The fix of M61 had left it.

**Cause.** A refill's row is the old one if it equals that as the transaction had edited it. Each `CREATE` or `ALTER` saves the edited table, and the typed row was in it by then, so it was found equal to itself.

**Fix.** A typed row is compared only with the committed one. At first we did that with all rows of an emptied table, the refill's own too, and an edit before a plain refill then clashed.

**Test.** `merges/row-typed-before-an-index-and-a-refill-takes-an-edit`.

**Cost.** A row that is edited, deleted and typed in again as it was, beside a refill, now clashes with others' edits.
