# R58. A constraint that one curator kept was dropped unasked

**Found by** the tester of the fixes of answers, a model.

One curator answered a doubled value with `ours`, which dropped a new unique index. Another kept the index and mended the row. When their decisions met, only the cell was asked about, and the index went.

**Cause.** An answer to a broken constraint counted as a decision about its row alone. The drop then merged as a change by one side.

**Fix.** Two such answers in one table also meet in the constraint, whichever rows they were about (`dispute/constraints.go`). One that the first's commit lost and the second's has is made unknown in the base, so it clashes. If it has no name, or is a `NOT NULL`, the conflict is over all of the table's constraints, as in [R2](R2-column-answers-clash-whole-table.md).

**Tests.** `constraint-that-one-curator-kept-is-dropped-unasked`, and two stories in `answered.story`.

**Cost.** A merge in which both sides answered about one table's constraints reads a few more catalogs. Not measured.
