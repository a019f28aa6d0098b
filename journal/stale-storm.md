# The storm got worse, and the benchmark hid it

At 0.4.0 the plain storm was judged wrong in about one run in six at a small scale, and its lander took 13 times the CPU of 0.3.0. No test saw either. Three faults met.

## Like rows under different parents

A fix had widened the guard for a row that was entered twice, so that two deleted rows paired if their cells were equal and their keys differed in any one column. Counts of one species in two samples are often equal.
Worse, every backlog with a deletion then diffed its whole table against the base to look for a partner. And the conflict named the lesser key, so a sync that had deleted the greater had all its rows of that table held.

Rows now pair only by the key's last column, and not if that is a reference. One sync on two cores that merged 400 backlogs, each 1,000 syncs behind, took this for each (one run, by profile):

| build | CPU | its rehearsal |
| --- | --- | --- |
| 0.3.0 | 18 ms | 9 ms |
| 0.4.0 | 235 ms | 479 ms |
| with the narrower pairing | 40 ms | 47 ms |
| and each commit's overwritten cells read once | 18 ms | 14 ms |

## Laptops that were not behind

The fleet ran `remote home origin` on each laptop before the race, to tell it of the home. That command had come to fetch everything, so a laptop received 0.24 MB in the race where it should have received 4.5.

| option | verdict |
| --- | --- |
| Give `remote home` a shortcut that fetches nothing | It works, but changes the product for the lab's sake, and can't time 0.4.0 |
| Name the home first, and play the earlier syncs in every run | 300 of them take 65 s, so a run of 10,000 would take over half an hour |
| Write the site into the cached manifest as its home | Taken. No naming is added to the log, so the cache still fits, for any build |

Each laptop is now cloned through its own link, which is perfect until the race. It had learnt the home at one address and raced at another, which cost `saved` two round trips that no user pays.
The judge fails a run in which a laptop had the earlier syncs beforehand.

## A count for CI

`.ci/stale-storm` counts the landers' allocations for each backlog, since a clock means nothing on a shared machine. With 40 laptops 300 syncs behind, three runs gave 19,000 to 19,600, and two without the mends gave 57,000 and 58,500. The bound is 30,000.
We first spread the laptops over 4 s. The batches were then so small that their fixed cost hid the gap: 37,700 against 60,400.

## With rows' IDs

At cda73428 the same check counted 19,239, as before IDs.

At dfcd6dfd, `lab fleet storm --scale 0.02 --laptops 150 --window 30s --seed 301 --seeds 5` was correct on all five seeds. All 750 laptops were saved, 35 of them waited for review, and the middle one received 5 MB. The machine's load was up to 277 on 32 cores, so its times say nothing.

There `lab season` also held exactly as many rows as at 0.4.0, in five settings: 2,077, 438, 8, 87 and 87. Its generator writes rows without marks, so that shows only that plain edits and counts are merged as they were.
