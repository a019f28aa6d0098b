# The long checks of 0.6.0

These ran once each at c27462eb, on fresh seeds, side by side on one busy machine.

| check | seeds | failed |
| --- | --- | --- |
| `.ci/promises long`, and six more of its storms | 9301 to 9314, 9321 to 9326 | 4 of 20 |
| `lab model sweep` | 20,000 from 5100000 | 14 |
| `lab simulate seeds` | 3,000 from 950000000 | 3 |
| the README's two commands, in a fresh clone on two cores | | none; they took 4 and 10 minutes |

All four storms with dropping links passed, three of them with linked files and photos. These four failed:

- **9312.** A sync said `landed` for work that had been rejected. The fix of B170 made that, and was undone.
- **9307.** Three laptops merged the same two heads with no conflict row in one cell, where the ledger demands one. Five other cells did clash. Whether the ledger or the merge is wrong was not found out.
- **9306.** A `sync --timeout 243ms` on an encrypted host exited 1 with "context deadline exceeded".
- **9324.** In an upgrade from 0.5.0, a sync that exited 3 reported another head than its host had.

The model's stories are [M240](bugs/M240-stories-of-a-long-sweep.md). The simulation's seeds are 950001864, 950002135 and 950002970. Each has a conflict row for a rule that holds nothing, as B141 and B144 do. They and storm 9307 were [traced later](suspects.md).

# The outside check before 0.5.0

[The long checks](long-checks.md) has the simulation and the crashes.

## The promises, and what checks each

A model that wrote none of the code compared the manual with the judge of `lab promises`. Quoted names are the judge's checks.

| promise | check | what no storm checks |
| --- | --- | --- |
| Saved work stays, and counts once | "saved work is in every later fetch", "rows, counts and cells are right", and `verify --remote` beside cleanup | |
| A failed call changes nothing | "refused work never lands", "the call after a doubt says which" | |
| Nobody overwrites another's commits | "writes and reads have one order", "a shared branch only moves forward" | tags |
| Every laptop merges alike, and commits no open clash | "a merge is the same everywhere", "no side is picked silently" | changed keys, and most changes of schema |
| Commits survive, and a dead host fails cleanly | "local commits survive", "answers fit the documents" | power cuts |
| Only rows at fault wait, under their author's name | "only rows that clash are held or asked about", "held rows wait in plain sight" | |
| Curators agree or clash, and holding takes nothing back | "no decision is put back, and main loses nothing" | |
| Only curators and its author settle work that waits | none | all of it |
| A rule's rows get in only by a curator | "rules hold what they are about", and the guarded storm below | |
| A stick is not the survey | "a carrier is not the survey, and its work gets home" | |
| A saved photo opens | "a saved photo can be opened, and has its bytes" | |
| Names are proved | "forged work never lands, and honest work gives no warning" | a changed program |
| Only members read an encrypted host | A revoked laptop must be refused, and the hosts' disks are searched. | compressed text on those disks |
| Only readers read a private column | the guarded storm | recovery by a spare |
| A linked file's edit is taken once | "a linked file's edits are taken once, and it ends as the tables", and the guarded storm for parts | copies |
| An author hears of a rejection | "an author hears that work was rejected" | other news |
| A settled date names `main` | "a date names main as it stood then" | dates that are asked during the storm |
| A slow host costs only time, and a restored one is noticed | `--throttled`, "a restored host is noticed and refilled" | a restore under load |

## The long storms of 0.5.0

Each row is the storms of `.ci/promises long`, side by side on 8 cores of a shared machine, at loads of up to 390. None was run twice.

| commit | seeds | passed | failed | not judged |
| --- | --- | --- | --- | --- |
| 7cb5e735 | 5501 to 5511 | 10 | 5508 | |
| 47c88003 | 5601 to 5611 | 4 | 5608 | 5601 to 5603 and 5605 to 5607, which were stopped to free the machine |
| 415f058a | 5801 to 5812 | 9 | 5807, 5808 and 5810 | |

The storm of linked files and photos on links that drop failed all three times. Those runs and 5807 broke only "answers fit the documents", and their records show no loss or wrong value. No storm ran on a later commit.

In 5508 a push was paused for 20 s, lost its swap, and was still reading the manifest for its turn when the limit of three minutes ended it. It had probably taken the pause for its round trip, by which it spaces those reads. That is from reading its trace and the code: it was not reproduced, and is not mended.

In 5608 and 5807 the `--timeout` of three syncs ended before they had asked the host, on laptops with a linked file. They exited 1 with "context deadline exceeded", where 5 is right. That is mended, with the test `link_timeout.txt`. No storm has run since.

In 5808 a push won its swap after 20 s, and was still sending photos at the limit. The cause was not found.

5810 is the upgrade from 7b87ae2c. An upgraded curator's merge of `origin/main` had tangles for a block of rows that she lacked and `main` had. The storm expects no tangle, so it stopped, and its record was not judged. The program asked and picked no side, but why it asked was not found.

Two short storms with seed 1 also failed on the busy machine, and neither was traced. In one of 13 on 53fe2a65, a sync waited whole that the ledger would have split. In the other, whose program had a planted fault about dates, a cell had a conflict row that the ledger doesn't allow.

## The guarded storm

[This patch](release-guarded-storm.patch) of 7cb5e735 has `lab promises --proved --plays=rules,stick,linked` play private columns, frozen rows and parts under the same faults. Members edit, add, move and delete birds while curators approve visits. A reader is removed, and four laptops edit parts.

| commit | seed | result |
| --- | --- | --- |
| 7cb5e735 | 5700 | A new reader got NULL six times. The script had skipped the syncs that `readers add` asks for, as the program told her. It now makes them. |
| 47c88003 | 5701 | It passed, with 3 nodes, 1,069 calls and 146 heads of `main`. Only 10 visits ended approved. |
| 47c88003 | 5702 | This control had no rule `frozen`, and failed as it must: 1,073 of 4,740 comparisons differed. |
| 47c88003 | 5703 | It passed, with one node, 959 calls and 122 heads. |

No plain private value was found in the bucket, on the stick or on any laptop, while the same search found plain tags in each. In 5701 it unpacked 1,822 packs. It searched 85 others, and the laptops' files, only as raw bytes.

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
