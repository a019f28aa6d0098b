# G77: an old home's side branch still arrives as one sync, if its syncs needed no merge

- **Found by** the tester of the fixes of sync, a model.
- **How it shows.** As G74, but each person gets up to date before editing, which is the usual way. Three syncs of two rows each land on `north` under `most-rows` 3. Carried from the old home after a forced move, they arrive as "1 sync of ana", and wait: "it deletes or overwrites 6 rows of t". In the same way, honest syncs from before a revoked laptop's wait with it, under the last author's name. On `main` all six rows land.
- **Promise.** P54 and P68.
- **Cause.** `sideTips` and `mergedOnTheWayTo` in internal/remote/unrecorded.go find tips only as parents of landers' merges. These syncs seem to move `north` forward with no such merge, so only its head is a tip.
- **Script.** `guards/old-homes-side-branch-sums-syncs-that-needed-no-merge.sh`.
- **Likeliest cure.** Take the tips from the old home's log, where it has them. Cutting the first-parent line where the author changes would mend this script, but not one person's several syncs.
- **Builds.** A gap in G74's fix, and no regression. 3d332976 and 0.3.0 fail the script another way: the rows don't reach `north`, and nothing waits.
- **Rank** 3.

It was open in 0.4.0. There was no time to try a fix.

## Since 0.5.0

It is mended, since side branches are not judged.
