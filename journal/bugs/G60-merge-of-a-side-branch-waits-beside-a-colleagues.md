# G60: a merge of a side branch into `main` waits beside a colleague's

This is mended in part, and the rest is open. It is [G50](G50-merge-of-main-waited-beside-a-colleagues.md) the other way round, and 0.3.0 didn't have it. Nothing is lost: the sync waits for a curator.

- **Found by** the simulation on fresh seeds, and by the tester of the fixes of restores and carriers, a model.
- **How it shows.** A member merges `lab` into `main` and answers a clash. All of her sync waits, only because a colleague has merged `lab` too, and that sync waits whole.
- **Cause.** A commit that has landed on `lab` passes for the colleague's waiting work, in `rules.earlierWork` and in `split.overwrittenWhole`.
- **Tests.** `merge-of-side-branch-waits-beside-a-colleagues`, and seeds 7103409, 7104054 and 7111133 of the simulation with `-only north,stick,rules,rejections,typed`.

## What was tried

The plain cure is that nothing waits which any shared branch has. With it the script passes, but waiting work can be erased. Anybody may share a new branch, so a member who has a colleague's commit from a stick can put it on one. Her answer then lands, and his held value is gone with no curator asked.
`member-settles-waiting-work-through-a-side-branch` shows that: it fails with the cure, and passes without.

It is not enough to free what the waiting sync took in by a merge by name, and a shared branch has. She may have merged a draft that she never shared, and a colleague can push that. `waiting-merge-of-unshared-branch-is-settled-by-a-member` guards against it. This rule was weighed, and not built.

## The part that is mended

[B54](B54-slow-sync-beside-one-quick-laptop.md)'s fix changed the simulation's timing, and seed 1041 then met this bug. A curator had synced her work into `north` from one laptop. From another she merged `north` into `main`, and that sync waited whole. A member's merge of `north` then waited too, by both rules above. The simulation's allowance compares names, and the two laptops share only an address. It was left as it is.

- **Fix.** A sync of a side branch that has moved on makes a merge in its author's name, which shows that she herself shared all behind it. `rules.SharedByAuthor` frees those commits for both rules, if the waiting sync has them only through a merge by name. What she had on her own `main` still waits, and so do her merge and its answers.
- **A wrong guess.** The first rule left out merges that are reviews. But a curator's merge of a side branch is one, and the seed still failed.
- **Tests.** `merge-of-synced-side-branch-waits-beside-a-colleagues`, `TestOnlyItsAuthorsSyncOfASideBranchFreesACommit`, and seed 1041.
- **Cost.** One more walk of a waiting sync's commits, if a member's backlog has some of them.

## The part that is open

A push, or a sync that only moves the branch forward, leaves nothing in the history that says who shared it. So `merge-of-side-branch-waits-beside-a-colleagues` still fails, and the simulation keeps its allowance. A merge by name could record the head of the host's branch as its author had fetched it. That needs a new field in commits, and was not tried.
