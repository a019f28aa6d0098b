# R27: a retyped row was not followed once it had been edited

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A key was corrected by deleting and inserting, and the new row was edited later. A colleague's edit then clashed with a bare deletion, and `ours` left both rows.

**The cause.** The guess compared the base's row with the side's rows as they were at the end.

**The fix.** The commit that deleted the row is asked what it added in its place, and that row is followed through later moves (`moves/likeness.go`). For held rows, the commits behind them are read.

**Tests.** `reviews/corrected-row-edited-later-is-doubled-by-ours`, and two stories in `identities.story`.

**The cost.** A clash over a deleted row now reads the deleting commits whenever their side has added any row to that table. Not measured.
