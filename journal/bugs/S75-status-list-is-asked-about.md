# S75: a list that set a status was taken for a query's export

**Found by** the tester of the fixes to imports and times, a model. A list that changed two rows from `unverified` to `verified` was asked about. No release has it.

**Cause.** The search for a formula counted cells, so one replacement that was made twice passed for one.

**Fix.** A formula must explain two different old texts.

**Test.** `sheets/list-that-sets-a-status-is-asked-about`.

**Cost.** A query that rewrites a column with just one text in it is not known by its cells.
