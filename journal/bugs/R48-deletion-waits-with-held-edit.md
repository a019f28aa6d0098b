# R48: a colleague's deletion was rejected with a held edit of its parent

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of R33, and no release had it.

**Cause.** The split looked for what a cascade would leave in the whole sync, and took the old end of a move for a deletion.

**Fix.** A child waits with an edit of its parent only if a commit changed both it and the parent's table (`internal/data/split/cascades.go`). The old end of a move is no deletion. Our first try read the commits too late, after the ties of the clashes had been followed.

**Test.** `reviews/colleagues-deletion-is-rejected-with-a-held-edit`, `reviews/relabelled-child-waits-with-a-held-edit` and `reviews/cascade-among-edits-by-hand-waits`.

**Cost.** Such a split reads each commit's changes, which was not timed. A deletion by hand still waits if its commit changes the parent's table, or if the sync alters the child's table or changes a key in it. So does, in those cases, a child that was given another parent under `SET DEFAULT`.
