# B52: a visit that a query inserted was taken for an archived site

**Found by** the tester of the core under faults, a model.

**How it showed.** Ana added a visit with `INSERT ... SELECT ... FROM sites`. She and Ben deleted another site. His deletion waited, and accepting it deleted her visit. No release had it.

**Cause.** Any table that a query had filled from `sites` counted as their archive, and the two rows had the same count.

**Fix.** A table that refers to the sites has no copy of a deleted one. One with no foreign key still may, since nothing records what a query copied.

**Test.** `visit-from-a-query-is-taken-for-an-archived-site`.

**Cost.** None.
