# G60: a merge of a side branch into `main` waits beside a colleague's

This is open. It is [G50](G50-merge-of-main-waited-beside-a-colleagues.md) the other way round, and 0.3.0 didn't have it. Nothing is lost: the sync waits for a curator.

- **Found by** the simulation on fresh seeds, and by the tester of the fixes of restores and carriers, a model.
- **How it shows.** A member merges `lab` into `main` and answers a clash. All of her sync waits, only because a colleague has merged `lab` too, and that sync waits whole.
- **Cause.** A commit that has landed on `lab` passes for the colleague's waiting work, in `rules.earlierWork` and in `split.overwrittenWhole`.
- **Tests.** `merge-of-side-branch-waits-beside-a-colleagues`, and seeds 7103409, 7104054 and 7111133 of the simulation with `-only north,stick,rules,rejections,typed`.

## What was tried

The plain cure is that nothing waits which any shared branch has. With it the script passes, but waiting work can be erased. Anybody may share a new branch, so a member who has a colleague's commit from a stick can put it on one. Her answer then lands, and his held value is gone with no curator asked.
`member-settles-waiting-work-through-a-side-branch` shows that: it fails with the cure, and passes without.

A narrower rule would free only what the waiting sync itself took in by merging a shared branch. It was not tried. It too would have to tell a branch that its author shared from one that somebody else shared for her.
