# O44: after a move, `verify --remote` checked the former home

**Found by** the tester of the operator's tools, a model. The curator who moved the home still had the old host as `origin`. Her monthly check said `ok` while the real home was damaged.

**Cause.** The command took `origin` where no remote was named.

**Fix.** It takes the survey's home, as `review` and `invite` do.

**Test.** `operator/check-after-move-says-ok-of-the-former-home`.

**Cost.** To check a former home that is still `origin`, one names it.
