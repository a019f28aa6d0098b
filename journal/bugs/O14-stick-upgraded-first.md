# O14: upgrading a stick first made the bucket a carrier

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A member's sync told the real bucket that a stick was the home. If it was converted in time, she could not name it.
- **Cause.** A laptop's record stood on any host that had none. Choosing between two first namings counted as a move.
- **Fix.** A host in use that names no home is in dispute, unless the laptop's user chose the home, or found it at `origin`. A folder never stands unasked against a bucket. Anybody may choose between first namings.
- **Tests.** `stick-upgraded-first-turns-bucket-into-carrier` and `member-cant-name-real-home-after-upgrade`.
- **Cost.** Some laptops with several remotes are asked once.

One case remains: the stick is the laptop's `origin`, and the real host is a folder too. The laptop then sees just what it sees in an ordinary upgrade. Asking always would stop every crew's first sync with its stick.

## Still open

The tester of the fixes of moves and recovery, a model, found this. `stick-as-origin-turns-folder-into-carrier` fails. The real folder then applies no rules, and can't be named in place if it has taken work that one would hold.
