# R55. `ours` never ended a review after a row was renumbered

**Found by** the tester of the fixes of answers, a model.

A curator renumbered a row in a review of several branches, and gave an answer that broke a `CHECK` in it. `resolve --ours` then left that conflict row every time. It came with the fix of [R46](R46-ours-drops-another-branch.md).

**Cause.** The turn's conflict was checked under the old key, and dismissed as mended. The row got a new conflict without a turn, whose `ours` was the broken row itself.

**Fix.** A turn's conflict over a constraint follows its row to the new key, whether the renumbering comes before the answer or after it.

**Tests.** `ours-never-ends-a-review-after-a-row-is-renumbered`, a story in `edits.story`, and `TestOursEndsAReviewAfterAnswersAndEditsInOneRow`. Without the fix, that fails in 2 of its 12 seeds. Its first form drew every change at random, and failed in only 2 of 300, so each branch now starts with a change that clashes.

**Cost.** One more pass over the conflict rows after each change, while a constraint is broken in such a review. Not measured.
