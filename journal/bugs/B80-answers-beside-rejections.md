# B80 and B82: an answer that meets a rejection, or a longer branch

A long run of the simulation found them on 0c03aecb, at the seeds 930003105 and 930012567. One developer wrote the fix, and another read it. Both are models.

**B80.** Ben's +5 waits. He hasn't heard of that, so he pulls and keeps his count. A curator rejects the +5 meanwhile, and his sync then carried it into the survey.
A rejection met the other side's answers only if that side had chosen the work, or had answered about a whole row or table. His pull brought the hold along, so it didn't count as choosing.
Now it also meets an answer about a cell, if that took its value from a side which had the work and not its hold (`mayKeep` in `dispute/rejections.go`).

**B82.** An answer kept some rows whose deletion waited, and a longer review branch then deleted them unasked.
A review branch met only the decisions that were made before its hold was heard of, and a merge in which just one side had heard counted as having heard.
Now the rows that such a merge settled whole are in dispute too (`markAnsweredRows` in `dispute/held.go`).

**Tests.** `answer-carries-a-rejected-addition` and `longer-branch-overrides-an-answer-that-kept-rows`.
Thirty nearby stories end as before: five kinds of clash, where the curator rejects, keeps hers or takes his, before or after Ben's sync.

**Cost.** A question in those two stories. A review also reads the answers of merges since the hold. That was not timed.

## Two changes to the ledger that were refused

The fix came with two changes to the simulation's checker. Each only took faults away, and neither was needed for the two seeds, so the ledger is as it was.

- `bringsAgain` let new rows land beside a deletion that had been turned down before. It was meant for the rows of a later sync, but it also hid the seed 930005508 on 75df3977, where a review took a held new row and never asked about the rule.
- `vouchedBy` let a curator's `ours` vouch for any write that the other side had left out. That is arguable for a rejected write, but it covered those that only wait too.
