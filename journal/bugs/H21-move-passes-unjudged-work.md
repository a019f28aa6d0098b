# H21: a move made a carrier's unjudged work the survey's

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A locked table was empty after a forced move to a crew's drive. A revoked laptop's branch survived a plain move.
- **Cause.** Only `main` was compared, and with `--force` nothing was.
- **Fix.** Every branch and tag that the old home has not taken passes the gate of pushes, by the old home's refs. A forced move may name an empty host.
- **Tests.** `forced-move-passes-carriers-unjudged-work`, `moved-home-keeps-revoked-work-on-branch` and `TestAnEmptyHostReplacesALostHomeWhenACarrierCannot`.
- **Cost.** One more swap in a move. A carrier's syncs are judged together, so `most-rows` may refuse it needlessly.

The first fix passed over any host that applied the rules already. But a copy of the home goes by its own `main`, whose rules may be outdated. `TestACopyThatWentByOutdatedRulesIsNotMadeTheHome` shows that.

[Moving the home](../moving-the-home.md) has the design.

## A second look

The tester of the fixes of moves and recovery, a model, found this. After a forced move to a drive with work of its own, a revoked laptop's work landed until the curator synced. The drive's `main` lacked the revocation. Such a move is now refused while the drive lacks a change to the home's rules or members, and one sync ends that. `forced-move-forgets-revocation` and `forced-move-works-after-advised-sync` show it.
