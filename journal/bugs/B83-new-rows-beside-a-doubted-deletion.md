# B83: new rows land beside a deletion that was turned down twice (open)

The seed 930005508 of the simulation shows it too, since 75df3977. `TestSeedsOfOpenBugs` plays that.

**Cause.** Once an earlier turn of a review has turned a deletion down, the base of those rows is unknown. `knownChanges` in `rules/breach.go` leaves such rows out, since they either agree or clash.
So `most-rows` sees no deletion. The deletions do clash, but the new rows that would have waited with them land.

**Tried.** Count a deletion whose base is unknown, if the table also gains rows. That mends the script and the seed, and was taken back for three reasons:

- A member who agreed with a deletion in a pull, and then added a row, had his whole sync held.
- Four of the first 2,000 seeds failed with a question about a rule that holds nothing: 910, 1164, 1398 and 1980.
- A row with no known base can't be put back, so `ours` for the rule drops all else on the branch, counts included. That is worse than the bug.

**Left to try.** Count only the rows that the curator's side still has, and put those back as that side has them. It needs a new kind of commit that turns work down.
