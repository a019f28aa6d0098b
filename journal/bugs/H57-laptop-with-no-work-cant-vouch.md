# H57: a laptop that has made no commit can't vouch for landed work

This is open, and no fix has been tried.

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it shows.** After a restore and a revocation, a member who has only read puts `main` back. The work that had landed waits for review as the revoked laptop's. Nothing is lost.
- **Cause, from reading the code.** A laptop's join reaches `main` with its first work. Until then, the merge by which `attest` vouches is signed by a key that is not listed.
- **Tests.** `laptop-with-no-work-cant-vouch-after-restore` fails.
