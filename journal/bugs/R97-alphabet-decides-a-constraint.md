# R97: in a review of many, the alphabet decided which of two rows kept a unique value

**Found by** the tester of the core, a model, in a storm of 36 laptops. The office deleted the bird with ring 1, which Ana corrected. The office and Ben each gave ring 1 to a new bird. `resolve --theirs` brought Ana's bird back, deleted it again for Ben's, and left no conflict row. 0.3.0 has it too.

**Cause.** There were two.

- An answer asks again if it undoes an earlier turn's answer of the same statement or a later one. But `resolve` runs a statement for each round of conflict rows that follow, so a later round counted as having seen the first.
- Only the rows that an answer changed were guarded. An answer to a `unique` conflict changes the rival, and not the row that it accepts. So with three new birds of one ring, the last name won too.

**Fix.** The answers of later rounds are `Unseen`, and such an answer is held back if it changes a row for which any earlier turn has an answer other than ours (`turn.holdsBack`). An answer about a constraint also guards the rows that it leaves alone: both rows of a unique value, and a missing parent (`Open.upheldBy`). Nothing new is stored.

**Tests.** `reviews/row-brought-back-is-deleted-by-a-later-branch`, and `reviews/resolve-undoes-its-answer-to-another-branch`, which has a unique value, a foreign key and a `CHECK` with the branches in both orders.

**Cost.** `resolve --theirs` or `--base` may stop short more often, and take another call. The test is by row, or by table if the earlier answer was about a definition or a rule, so it also asks where two answers change different cells of one row. Each such answer checks its constraint once more when its turn is played. That was not measured.

**What the first fix left.** An earlier branch's row that merged cleanly has no answer, so it counted as ours. If a later branch's `theirs` brought back a row with the same unique value, or deleted its parent, the next round deleted it though no conflict row had shown it. The other order of names asked.

An `Unseen` answer is now also held back if it changes a row in which the earlier turns' tables differ from ours (`series.mergedSoFar`). The first round of a call is never `Unseen`, so the next call answers the row. `reviews/waiting-row-is-deleted-unasked-by-a-later-branch` shows it, and so does `reviews/resolve-undoes-work-of-another-branch`, with a unique value and a foreign key in both orders.

This test too is by row. It is by table if the earlier branches changed the table's definition or more than 4,000 of its rows. Each turn with such an answer compares the two versions once more, which was not measured. The turns' footprints would have spared that, but were not used: one change to any definition makes a footprint cover every table.

**Not covered.** If the conflict row was there when `resolve` was called, its answer counts as seen. It then deletes an earlier branch's row as it would one that had landed, and `resolve` names it.
