# G63: a curator's own branch accepted the stick's locked changes

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** She synced with a stick, merged `main` into her own branch and merged that back. A member's change to a locked table then landed unasked by `push`, or under `hold backlog`.
- **Cause.** The rules took all that her `merge main` brought for chosen. The fix of G55 covered only a sync that is split.
- **Fix.** A merge by hand into another branch records which of its commits her own `main` had, if the survey's lacked that. The rules take neither that commit nor its ancestors for chosen.
- **Tests.** `curators-side-branch-accepts-work-that-waits-whole`, with both cases.
- **Cost.** One more field, 38, in such a commit. A lander of 0.3.0 passes it over, and so still has the bug.
