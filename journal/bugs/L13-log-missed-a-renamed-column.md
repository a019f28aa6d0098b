# L13: `log` missed a rejection after a rename

The tester of the fixes of holds, a model, found it. It came of the fix of L9. A commit that a review had turned down looked landed once its column was renamed. So did one whose new row was renumbered later in the same sync.

A decision names tables, columns and keys as they were when it was made, and those were compared with the commit's own. The commit's table and columns are now matched with the decision's by their identity, and its keys are followed through the work's moves.

`log-misses-rejection-after-a-column-is-renamed` and `log-misses-held-row-that-was-renumbered` in `testdata/faults/reviews` show it. The cost was not measured.
