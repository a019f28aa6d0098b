# O14: upgrading a stick first made the bucket a carrier

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A member's sync told the real bucket that a stick was the home. If it was converted in time, she could not name it.
- **Cause.** A laptop's record stood on any host that had none. Choosing between two first namings counted as a move.
- **Fix.** A host in use that names no home is in dispute, unless the laptop's user chose the home, or found it at `origin`. A folder never stands unasked against a bucket. Anybody may choose between first namings.
- **Tests.** `stick-upgraded-first-turns-bucket-into-carrier` and `member-cant-name-real-home-after-upgrade`.
- **Cost.** Some laptops with several remotes are asked once.

## A second look

The tester of the fixes of moves and recovery, a model, found that a stick at `origin` still made a real folder a carrier. The laptop then sees just what it sees in an ordinary upgrade, so it now asks in both cases, unless somebody chose the home among several remotes. The test is `stick-as-origin-turns-folder-into-carrier`.

The cost is one `remote home`, which needs no network, on the first laptop that syncs with each stick from before 0.3.0. Telling the real host by which log began earlier was weighed, but a team may well have begun on a stick.
