# D17: an emptied former home could be recovered as a second one

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** An absent laptop followed the advice to recover, and was told `home: true`.
- **Cause.** Nothing on that laptop or that bucket tells of the move.
- **Fix.** The message for an empty host says to ask first whether the survey has moved, and the manual says to keep the old manifest. No check is possible: an emptied home and an emptied former home look the same.
- **Tests.** `emptied-former-home-is-recovered-as-home`.
- **Cost.** None.

## A second look

The tester of the fixes of moves and recovery, a model, found that one bad bit in a former home's manifest had the same effect. A former home now keeps each later naming in a file under `home/` too, and a recovery goes by the latest. The test is `former-home-is-recovered-as-second-home`. It costs one small file for each move, and one listing for each recovery.

A home that 0.3.0 moved gets that file when somebody runs `remote home` with both hosts in reach.

`emptied-former-home-becomes-a-second-home` shows what is left, and is expected to fail.

## Since 0.5.0

Only a curator may recover a home of which nothing is left, so the script passes. A curator who missed the move could still do it.
