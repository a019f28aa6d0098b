# W13: "Keep this" under 20 left 40

**Found by** a tester of the page, a model. In a review of many, the last branch's card had been answered first.

**Cause.** Each conflict row has the sides of its own turn. To keep ours there leaves whatever later turns and decisions make of the cell.

**Fix.** A card shows what stands in the table in the place of ours, and an answer is stale if that changes. An answer that a later decision would replace without asking again is refused. Asking the later turn again was the other choice, but a script that takes one branch's side and then `--ours` for the rest would no longer end.

**Test.** In `internal/ui/e2e/truth.test.js`, the two tests of cards.

**Cost.** Each card reads its row. That was not measured.

## On the command line

`trail_conflicts` still listed the turn's own ours, so `resolve --ours` left another value than it showed.

**Fix.** A cell's conflict row lists what a later branch's answer has put there, with that author (`conflict/turn_overtaken.go`).

**What I rejected.** Listing whatever stands in the table would make `value = ours + theirs - base` count a later branch's addition twice, since that branch's turn adds it again.

**What remains.** For that reason the turn's own ours is still listed after a later `add`, a later `value` for a count, or a later change that merged cleanly. So it is if a later answer was about the whole row.

**Tests.** `resolve-ours-leaves-another-value-than-it-lists`, and the last story of `merge/testdata/reviews.story`.

**Cost.** Each listing of a review reads its stored answers. That was not measured.

`reviews/resolve-ours-leaves-a-later-sum-that-it-does-not-list` shows what remains, and is expected to fail.
