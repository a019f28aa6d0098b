# W62: a value went to a colleague's new row of the same key

**Found by** a tester of the page's fixes, a model. Ana's row 4 was renumbered or taken back, a sync brought Ben's row 4, and her value was saved in it.

**Cause.** The moves lead from a key to the same key if neither row existed where the two histories parted.

**Fix.** A row that has changed is not the one that was seen if work that was done without the sighting's commit added a row under its key.

**Test.** `internal/ui/e2e/value-goes-to-a-colleagues-new-row.test.js`.

**Cost.** An edit of a row that changed since it was seen reads that row in the merged commits and their bases. It was not measured.
