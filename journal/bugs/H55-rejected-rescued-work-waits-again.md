# H55: rejected rescued work waited again after a restore

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** The backup had a `.rescued` branch that was rejected later. After the restore and the curator's sync it was listed again.
- **Cause.** The rejection's hidden ref was put back by a push that closed no review branch.
- **Fix.** That push closes the rescued branches whose heads the rejection turned down.
- **Tests.** `rejected-rescued-work-waits-again-after-restore`.
- **Cost.** None.

The tester once saw a second lost log bring the branch back too. That has not been traced, and `rejected-rescued-work-waits-again-after-second-loss`, which plays it, passes.
