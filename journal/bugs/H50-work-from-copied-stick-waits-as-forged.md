# H50: after a restore, landed work from a copied stick waited as forged

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** Two members had joined after the backup. Their work came home by a stick, and was said to have no invitation.
- **Cause.** Only a sync wrote on a stick what the home had. A copy or a push wrote nothing, and a removed remote was not asked.
- **Fix.** A copy notes what it began with when it is first told of the home. A push of `main` tells a carrier of the home, as a sync does. What a laptop has heard outlasts the carrier's remote.
- **Tests.** `work-from-copied-stick-waits-as-forged-after-restore`, `work-from-pushed-stick-waits-as-forged-after-restore` and `work-from-removed-stick-waits-as-forged-after-restore`.
- **Cost.** A push of `main` to a carrier may make a second swap.
