# The echoes of a deletion

A kept row was merged with the row that each deleting commit found. But a deletion also removes the row from every line of work that it merges with. If that line has left the row as the deleter knew it, the merge is clean. The line may still have a revert, a correction or a hold of work that the keeper has. B55, B56 and B59 came of that.

## The rule

Such a merge is an echo of the deletion, and the row that it removed is merged in too (`internal/data/conflict/endings_echoes.go`). Echoes are only sought if there are several deletions, or if the merge's base has another row than the deleter shared with the keeper.

Two guards cover what that may miss. `add` refuses a count whose row an answer brought back, unless the recorded additions explain that side. And a count that clashes with several deletions has no base (B60).

## What was tried

| option | outcome |
| --- | --- |
| Ask wherever a hold, a revert or a second deletion has touched the count. | It was not built. It would not find the revert of B59 without the same search, and would leave other cells wrong. |
| Seek echoes only in the merges that the keeper lacks. | One of 1,500 random stories failed, in which the merge waited with the deletion. Held work is searched too. |
| The echoes without the first guard. | 1,200 random stories pass. The guard stays, since those stories have no restored host and no work from before 0.5.0. |

`TestAKeptSiteIsAsIfNeverDeletedAcrossSyncs` plays the stories. Before the rule, 10 of 500 failed, and with it none of 1,500.

## The cost

Where echoes are sought, the row is looked up on both sides of each of the deleter's merges. In one run on a busy machine, keeping a site with 3,000 samples, which two people had deleted 200 syncs earlier, took 4.0 s instead of 1.8 s. The first guard also refuses some sums that would be right.
