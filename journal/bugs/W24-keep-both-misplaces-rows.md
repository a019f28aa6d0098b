# W24. "Keep both" misplaced and lost rows

**Found by** a tester of the page, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| Both added site 2 and sample 2. After keeping both twice, each sample was at the other's site. | Their children were moved by key, and under that key the tables held ours. | Each child in the tables is asked whose it is, by its values. One of theirs that still clashes must be settled first. |
| After one cell had been taken from theirs, keeping both lost ours. | The script took the merged row for ours. | A row that is partly decided is refused. |
| The new key was one that another answer brought back. | Only the merged tables were searched for it. | Ours, every source and the open conflict rows are searched too. |
| Grandchildren under composite keys gave a raw error. | Only children were moved. | The move goes on down, with the foreign keys checked at the end. |

In a review of many, ours may be an earlier branch and not the head. So every version with another row under the key counts as ours.

**What I rejected.** Parting the parent first would have to be remembered, so that a later answer about the child could follow it. Settling the child first needs no record.
A child that is equal on both sides, key and all, is refused: it may be one row or two.

**Tests.** `merge/keepboth_test.go`.

**Cost.** Keeping both builds the tables of every branch in the review. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| After ours had renamed a table or column, their children stayed at our row. This was a regression. | Their side was searched by today's names. | Every version is first given the names of the merged tables (`keepboth_names.go`). |
| A child that was kept beside ours, and then corrected, stayed behind. | It was known only by its values. | If one of their children is nowhere to be found, a new child with other values is refused. |
| Our row kept their value in a column that they had added. | Only the cells that clashed were put back. | Such a column gets its default. |
| An old child that each side had moved to its own row went with theirs. | Its other cells decided whose it was. | A child that the base has too is refused. |

**Tests.** The four scripts whose names start with `keep-both`, and `TestKeepingBothFollowsOurNewNames`.

## What a later test found

**Found by** the tester of the latest fixes of answers, a model.

The curator converted a column that only theirs had, and kept both rows. Our row got the converted value, since only a cell that equalled theirs was reset.

**Fix.** Keeping both is refused if such a cell holds another value than theirs, since it could be meant for either row. `keep-both-gives-our-row-their-converted-value` passes.
