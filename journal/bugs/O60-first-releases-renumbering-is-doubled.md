# O60. `ours` doubles a row that was renumbered in a review with 0.1.0

**Mended** by reopening such a review: see [answers-by-id.md](../answers-by-id.md). The rest is as 0.4.0 had it. It was a lead from a tester, a model.

A curator renumbers a parent in a review that 0.1.0 has open, and upgrades. `ours` for a foreign key then points a child back at that parent's old key, and brings the parent back there. `resolve` says "brought back", and the row is in the table twice.

**Cause.** 0.1.0 recorded no change of key, so the edit reads as a deletion and a new row.

**Why it is open.** Only likeness could tie the two rows together. Elsewhere such a guess makes a conflict, but `ours` may neither ask nor refuse. Acting on the guess would silently give the child to a row that only looks alike, which is worse than a second row that is named. No fix was built. Of 32 other pairings of a clash, a renumbering and an answer, none doubled the row, though 0.1.0 didn't make the renumbering in eight.

**Test.** `ours-doubles-a-row-renumbered-in-first-releases-review`.
