# H46: a revocation between a recovery and the first sync held all the lost work

- **Found by** the tester of the core, a model.
- **How it showed.** The curator revoked somebody whose first work was lost. Everybody's lost work then waited as a revoked laptop's.
- **Cause.** The revocation brought his key to the backup's `main`, as revoked. Lost work is heard without later revocations, but only of keys that `main` had listed before.
- **Fix.** A key that came only with its revocation is left out of that hearing, so his joining is judged by his invitation.
- **Tests.** `curator-who-revokes-after-recovery-cannot-put-back`.
- **Cost.** None.

`members revoke` then said that a revocation which had landed had yet to. It had taken the lost join of another laptop for a change of its own, and now counts only its own. `landed-revocation-is-called-unlanded` shows it.
