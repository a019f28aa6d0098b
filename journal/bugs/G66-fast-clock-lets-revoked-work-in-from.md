# G66: a fast clock let revoked work in from an old home

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** An old home came back after a forced move, and took a revoked laptop's row. The curator's clock had been an hour fast, and a colleague put that row on the new home's `main`.
- **Cause.** The fix of G51 compared the time in the revoking commit with the old home's landings. It was never released.
- **Fix.** No clock is read. If the rules have become stricter since the two parted, a lost `main` is judged again, unless the laptop saw it under the home's present naming (`remote/former_home.go`).
- **Tests.** `fast-clock-lets-revoked-work-in-from-an-old-home`, `revoked-laptops-work-from-an-old-home-waits-for-a-curator` and `restored-new-home-is-believed-after-a-revocation`.
- **Cost.** After a move and a revocation, honest work of the revoked laptop that only the old home had waits for a curator, as in 0.3.0, and so does the rest of that lost `main`. After any stricter rule, `most-rows` counts that `main` as one sync.

No fix can both keep this row out and let an honest one land unasked. The two give the same commits and the same logs, but for their times. So `returned-home-is-believed-up-to-the-revocation`, which wanted the honest row to land, now wants it to wait with no warning and to land once it is accepted, under the second name above.
