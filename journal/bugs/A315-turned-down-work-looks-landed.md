# A315, A319, A320, A350: turned-down work looks landed

**Found by** the tester of field stories, a model. The developer who mended the others, a model, found A350.

**How it showed.** The history had no mark on a refused count whose visit had been renumbered (A315), on the counts of a refused visit (A319), on a value that went with a dropped column (A320), or on a refused change of a definition (A350).

**Cause.** The standing knew only the places of conflict rows, under the review's keys. That of a definition matched nothing.

**Fix.** A branch that lost something is compared with what the review left (`standing_along.go`). A loss follows its row's ID to the branch's key. Rows that the review noted as deleted are lost, and so are values in a column or table that it left out. A lost definition marks the commits that add, drop or alter that column or view, or make or drop that table.

Judging every cell by the final tables alone was considered and not built: sums, converted types and references that follow a parent differ there, though they landed. The keys that a resolution records don't help, since one over a cell has only the review's.

Not covered: a refused rename, key or constraint of a table gives no mark, since the record doesn't say which commit made it. Nor do children that had also moved before an answer deleted them.

**Test.** `turned-down-count-looks-landed-after-its-visit-is-renumbered`, `counts-of-a-refused-visit-look-landed`, `value-that-went-with-a-dropped-column-looks-landed`, `turned-down-drop-of-a-column-looks-landed` and `TestStandingsGoByWhatAReviewLeft`.

**Cost.** For each branch that lost a clash, the log reads the changes from its base to its head, and to the review. Not timed.
