# R105: a kept parent's children stay deleted

This is mended: see [answers-by-id.md](../answers-by-id.md). The rest is as 0.4.0 had it. It was a known issue without a test, and its finder is not recorded here.

**How it shows.** Ben deletes the weir, and its samples go by cascade. Ana has edited the weir, so the site and the samples wait. A curator keeps the weir with `resolve --ours`, and the samples leave `main`. The review says "3 deleted", but neither it nor a conflict row names the samples.

**Cause.** An answer settles only its own conflict row. Nobody else changed the samples, so their deletion merges.

**Way round.** `review --reject` keeps both. After the review, `restore --from REV samples` puts that table back.

**Test.** `reviews/kept-parents-children-stay-deleted`, which is expected to fail. It passes if the samples stay, or if the review names them.

## What was tried

Bringing the children back with the answer was ruled out on paper: an answer may change only what its conflict row shows. So both tries ask about them. After `mergeRows`, the step takes each `delete` conflict in which theirs has no row. It follows the `ON DELETE CASCADE` links in our tables, puts back each child that the merge has removed, and gives it a `delete` conflict of its own. It goes on to their children.

| try | result |
| --- | --- |
| Just that, in about 70 lines | The test passes, and so do the `merges` and `reviews` scripts with `ON DELETE CASCADE`. A sweep of 400 about `actions` has no new failure. But where the site is part of a sample's key, and Ben has moved a sample to another site first, `ours` leaves it **under both keys**. And with 6,000 samples nothing is asked, since the merge then runs in the other direction (`runReversed`). |
| Also skip children that theirs has moved, and don't reverse a merge with such a conflict | Both cases come out right. The merge's Go tests were stopped unfinished. The scripts and the model were not run on it. |

Neither was kept. The first doubles a row, and no check that was run saw that. The second changes what clashes in every merge, and there was no time to test it before the release. It also leaves these:

- It can't tell a cascade from a deletion by hand. A sample that Ben deleted in an earlier commit is asked about too, and `resolve --ours` keeps it.
- It covers one direction. If ours deleted the parent and `theirs` keeps it, nothing is asked.
- It does nothing for `SET NULL` or `SET DEFAULT`.
- Each child is a conflict row, so one site can give thousands.

The second try is the place to start. It needs tests for the moved child and the reversed merge.
