# O56: `verify --remote` said only `ok` of a former home

**Found by** the tester of O44's fix, a model. A laptop had heard of a move and had no remote for the new home, which was damaged.

**Cause.** With no remote for the home, the check took `origin`, and never said what that was.

**Fix.** It says when the host that it checked is a carrier, as `push` does.

**Test.** `operator/check-on-another-laptop-says-ok-of-the-former-home`.

**Cost.** None.
