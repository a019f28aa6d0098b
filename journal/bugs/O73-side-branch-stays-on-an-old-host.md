# O73: a side branch stayed on a stick of 0.2.0, or on an old home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Work that was synced to the branch `north` there never reached the home, though a colleague synced with both. Neither `sync` nor `status` told of it.
- **Cause.** Such a host has no list of tips, and `addUnrecorded` read only `main` and its review branches.
- **Fix.** It also takes the tips of the other shared branches and of their review branches, if the host was a home or an earlier release made them. It leaves out what the home has merged into `main` or deleted.
- **Tests.** `side-branch-on-old-stick-stays-behind` and `side-branch-on-returned-home-stays-behind`.
- **Cost.** A branch that was only pushed to such a host goes home too.

The first try took only heads. A row that 0.2.0 had held on such a branch then arrived before the one that it clashed with, and took its place: see `held-row-of-side-branch-on-old-stick-overtakes`.
