# O73: a side branch stays on a stick of 0.2.0, or on an old home (open)

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Work that was synced to the branch `north` there never reached the home, though a colleague synced with both. Neither `sync` nor `status` told of it. 0.3.0 does the same.
- **Cause.** Such a host has no list of tips, and `addUnrecorded` reads only `main` and its review branches.
- **Tests.** `side-branch-on-old-stick-stays-behind` and `side-branch-on-returned-home-stays-behind`, which are expected to fail.

No fix was tried. [The manual](../../docs/hosts.md#home-and-carriers) says how to bring such a branch over by hand.
