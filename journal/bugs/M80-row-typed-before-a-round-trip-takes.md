# M80: a typed row takes an edit after a round trip through a copy (open)

**Found by** the tester of the last fixes of the page and SQL, a model. If one script deletes a row, types another under its key, refills the table from a copy and brings the old row back by a query, a colleague's edit lands on the new row.

**Cause.** From reading, the refill's rows are compared with the edited table, which has the typed row by then. 0.3.0 has it too, and M79's fix misses it.

No fix was tried.

**Test.** `merges/row-typed-before-a-round-trip-takes-an-edit`, which is expected to fail.
