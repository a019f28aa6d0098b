# W13: "Keep this" under 20 left 40

**Found by** a tester of the page, a model. In a review of many, the last branch's card had been answered first.

**Cause.** Each conflict row has the sides of its own turn. To keep ours there leaves whatever later turns and decisions make of the cell.

**Fix.** A card shows what stands in the table in the place of ours, and an answer is stale if that changes. An answer that a later decision would replace without asking again is refused. Asking the later turn again was the other choice, but a script that takes one branch's side and then `--ours` for the rest would no longer end.

**Test.** In `internal/ui/e2e/truth.test.js`, the two tests of cards.

**Cost.** Each card reads its row. That was not measured. `trail_conflicts` still shows the turn's own ours, which `testdata/faults/reviews/resolve-ours-leaves-another-value-than-it-lists.sh` shows.
