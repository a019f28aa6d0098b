# H57: a laptop that had made no commit couldn't vouch for landed work

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** After a restore and a revocation, a member who had only read put `main` back. The work that had landed waited for review as the revoked laptop's.
- **Cause.** A laptop's join reaches `main` with its first work. Until then, the merge by which `attest` vouches was signed by a key that is not listed.
- **Fix.** Such a laptop first commits its join on the lost `main`, and vouches for both.
- **Tests.** `laptop-with-no-work-cant-vouch-after-restore` and `laptop-with-unsent-first-work-vouches-after-restore`.
- **Cost.** In that case a member who only reads gets a commit in the log.
