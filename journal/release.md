# The checks before 0.4.0

All ran on one shared machine of 32 cores, at a load of 20 to 380. None was run twice. The last change of the program is b4cf07f4.

## The promises, from outside

The tester of the core, a model, wrote a load script and a checker. The older checkers are an earlier tester's. No record shows lost work or a lost count.

| commit | checker | result |
| --- | --- | --- |
| e6e768fe | the new one, seed 1 | 10 of 12 parts passed. One took two syncs that were cut short for fetches. One asked for a date before the database was made. |
| b4cf07f4 | the new one, seed 2 | 10 of 12 parts passed. The two others took four syncs for fetches, each of which was cut short and reported `up_to_date: false`. |
| e6e768fe | the older one, seed 4101, all plays | `folder` and `race` passed. In `cluster`, both joins of a member ended as rejected, and the member was asked about their own key. 62ddca3f has that too. It was not reduced. |
| e6e768fe | the older storm on failing disks, seed 4101 | It passed. |
| e6e768fe | the older sweep of disk faults | None of 144 was bad. |

No rule of theirs judges P11, P24, P26, P44, P60, P64, P69, P74, P75, P78 to P83, P87, P88, P90, P96 or P98 to P100.

## The long storms

| commit | seeds | failed |
| --- | --- | --- |
| 2539beed | 22000 to 22009 | 22002 and 22004 |
| b4cf07f4 | 22010 to 22019 | none |

In 22004 two minutes were not enough for revoking a member on the throttled host, at a load of about 300. It was not judged.

In 22002 a crew's sync was up to date after 3.5 s, and ran for 12 s more, probably to carry photos. By its end it had fetched a `main` with four more commits, and it still reported the older one as `head`. All else was right. Neither the program nor the judge was changed for it.

## The model of the merge

[Three sweeps of 100,000](model.md#the-sweeps-of-the-last-round) had 7, 5 and 1 failures. The first twelve are mended. None ran on the last commit.

Seed 82021350 is open, and so is seed 345 of `--about actions`. In each a curator takes `theirs` and then undoes that, while a colleague's revert of the same cell changes nothing. The program ends with the value that the curator went back to, and the model expects the one that was undone. They were read, and not traced.

The exhaustive search ran only as deep as in CI, with 25,271 stories.

## The rest

| check | commit | result |
| --- | --- | --- |
| `scripts/power-cuts`, with its processes killed 30 times | 3d332976, and again 72ae39fb | Every check after a cut passed. No real power was cut. |
| `go test ./internal/lab/sim -thorough` | 80f45549 | It passed. |
| the README's two commands, in a fresh clone on two cores | 0e5028fe | Both passed, in 14 minutes together, with part of the build cached. |
| `lab season`, in five settings | 62ddca3f and 1ceb6784 | Both had 2,077, 438, 8, 87 and 87 clashes, so the fixes add none there. |

The settings of `lab season` were `--new-rows 5` alone, with `--hot-rows 6000`, and with `--laptops 60 --days 42 --hot-rows 6000 --tallies 100`, plain, with `--typed 10` and with `--imported 10`.

The simulation's million seeds were not run. 16,000 were, at an earlier commit, and three of them still fail by G60. CI plays 2,000.
