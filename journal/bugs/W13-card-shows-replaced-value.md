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

**What I tried.** A build listed the ours with a later `add` in it, and took that addition off a `value` before its turn. In the script's story `ours` then left the 25 that it listed, `value = 40` left 40, and `value = ours + theirs - base` left 45. But `value = theirs` and `value = max(ours, theirs)` left 30, where they now leave 35, as one branch at a time would. The accepted addition was gone, no row asked again, and the log still had it as added. That is worse than the bug, so I dropped it. A number doesn't tell whether it was worked out from ours.

**What remains.** For that reason the turn's own ours is still listed after a later `add`, a later `value` for a count, or a later change that merged cleanly. So it is if a later answer was about the whole row.

**Tests.** `resolve-ours-leaves-another-value-than-it-lists`, and the last story of `merge/testdata/reviews.story`.

**Cost.** Each listing of a review reads its stored answers. That was not measured.

That remainder has since been mended: see [cards.md](../cards.md).
