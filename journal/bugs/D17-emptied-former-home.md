# D17: an emptied former home could be recovered as a second one

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** An absent laptop followed the advice to recover, and was told `home: true`.
- **Cause.** Nothing on that laptop or that bucket tells of the move.
- **Fix.** The message for an empty host says to ask first whether the survey has moved, and the manual says to keep the old manifest. No check is possible: an emptied home and an emptied former home look the same.
- **Tests.** `emptied-former-home-is-recovered-as-home`.
- **Cost.** None.

## Still open

The tester of the fixes of moves and recovery, a model, found this. `former-home-is-recovered-as-second-home` fails. A recovery reads nothing of a damaged manifest, and a move leaves no other trace on the old host.
