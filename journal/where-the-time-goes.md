# Where the time goes

## The question

The storm of 300 has only been run at a fiftieth of its size, on a machine that was nearly full. At 25 million rows, how long does it take beside the limit, where does that time go, and why are the last laptops last?

One machine can't tell. A morning at that size needs 5 to 7 s of CPU and writes 200 MB, and five start each second, so about 35 cores and 1 GB/s are busy on average, and twice that at times. Twenty machines of 8 cores give each laptop about its own two.

## How it ran

The storm ran at **full size**, at 61566d7a: 300 laptops, each 1,000 syncs behind, start within a minute on the field link. [The national storm](national-storm.md) has its own entry.

The laptops were on 20 virtual machines with 8 AMD EPYC cores, 32 GB and a disk that writes 260 to 750 MB/s. The host was on another. The network between them is tunnelled, and their processors' speeds differ. The machines were 28 to 72% busy on average, and nearly full in single seconds.

    tabletrail bucket serve --dir data --listen 0.0.0.0:9000 --reads-per-second 5500 --writes-per-second 3500
    lab fleet prepare storm $at --part I/20 --scale 1 --writers 8 --cores 2 --deadline 120s \
        --survey-seed 801 --seed 801 --reads-per-second 0 --writes-per-second 0
    lab fleet race $at --part I/20 --start-at UNIX-TIME --trace /dev/shm/trace --timeline
    lab fleet judge $at

The seeds were 801, 802 and 803, each with its own earlier syncs, and no run is left out. The first two were traced. The third was not, and took as long. The judge found every answer right: 772,000 rows and all 300 laptops in each, with 15 rows held for review.

## The table

Times are in seconds. Waits count from a laptop's own start, and pool the 900 laptops. A bold figure misses its target.

| | saved | merged | up to date |
| --- | --- | --- | --- |
| **The whole storm,** from the window's opening | | | |
| half had finished | 29 to 32 | 29 to 33 | 36 to 39 |
| 90% had | 55 | 55 | 62 to 65 |
| the last had | 60.8 to 61.3 | 61.0 to 61.9 | 72.0 to 74.9 |
| the limit, for a laptop that starts at 60 | 61.2 | 61.4 | 65.3 |
| **One laptop's wait** | | | |
| half | 1.32 | 1.73 | 8.45 |
| its limit | 1.2 | 1.4 | 4.7 |
| 90% | 1.52 | 4.35 | 11.3 |
| p99 | **2.18** | 8.45 | **16.8** |
| its limit; its target | 1.45; 1.6 | 4.7; none | 5.3; 7 |
| p99, as times the limit | 1.5 | 1.8 | 3.2 |
| the last | 2.87 | 8.82 | 18.6 |
| p99 of each seed | 2.24, 1.83, 2.21 | 7.92, 8.61, 8.19 | 17.6, 15.2, 16.5 |
| **The quickest 90% spent their wait** | | | |
| computing, with the link idle | 4% | 4% | 31% |
| computing while bytes crossed the link | 1% | 2% | 20% |
| only sending or receiving | 5% | 11% | 20% |
| on the disk | 0.1% | 0.1% | 0.5% |
| waiting for the host's answer | 89% | 82% | 22% |
| waiting for a core | 1% | 2% | 5% |
| waiting with no request out | 0.1% | 0.1% | 2% |
| **The last tenth were last for** | a swap of the lander's that failed, or one more poll | the first lander, which had to catch up | a slow machine, and neighbours on its cores |

The median laptop used 7.8 s of CPU and 178 MB, wrote 230 MB, and received 5.1 MB in 55 requests. The p99 was 133 requests, and the lander made about 1,400.

| single requests of the traced storms | how many | half | p99 | the slowest |
| --- | --- | --- | --- | --- |
| all | 38,399 | 0.45 | 0.98 | 2.37 |
| a read of the manifest | 4,477 | 0.20 | 0.52 | 0.59 |
| a listing | 3,776 | 0.48 | 0.54 | 0.62 |
| a download of up to 100 kB | 19,762 | 0.35 | 0.66 | 0.87 |
| a larger one | 8,899 | 0.63 | 1.21 | 2.33 |
| an upload | 1,024 | 0.22 | 1.27 | 2.37 |
| a swap | 461 | 0.21 | 0.29 | 0.52 |

A request needs 0.18 s on an open connection, and 0.48 s on a new one. Of the slowest 1%, 97% are large downloads, of about 480 kB at the median, which need 0.38 s of the link even alone.

### How the limits were counted

- **Saved** needs a connection of 0.3 s and [five round trips](pack-as-ticket.md) of 0.18 s. The p99's 1.45 s is [the simulation's](slowest-saves.md), and has room for about one more.
- **Merged** needs one more round trip, once somebody has caught up. Nobody has when the storm begins, so its first laptops also wait for 4.6 MB to cross one link. That is 4.3 s, and then a swap and a poll.
- **Up to date** needs 0.66 s until the first byte, and then the bytes at 1.25 MB/s: 5.06 MB for the median laptop, and 5.8 MB for a late one. Today's CPU would fit behind that on two cores, and so would the disk's writes. This takes the bytes as given, and a smaller format would lower it.

### How the shares were measured

The fleet's [trace](../docs/inside/fleet.md#where-a-laptops-time-goes) looks at each laptop's threads and link every 20 ms. A tick with a runnable thread counts as computing, less the part that its threads were queued for a core. Otherwise it counts as disk if a thread waits for that. Otherwise it is sending, for as long as its bytes need on the link, and the rest is waiting.

Three things differ from real laptops. Those of one machine share their first day's files, which are in its memory, so cold reads are missing from the disk's share. It is the first morning after a clone, which is the cheapest. And the lab checks each finished laptop on the same cores, with a `hash` that takes 6 s of CPU.

## What the time is spent on

**Until saved, laptops wait for round trips.** The median one has posted its pack at 0.77 s, and polls for another 0.55 s until the lander has named it. Neither the survey's size nor the CPU matters: the median is the same at a fiftieth of the size.

**Until up to date, the link and the CPU work in turn.** The link is needed for 48% of the wait. The median laptop loses its 3.7 s over the limit in three places.

| | lost |
| --- | --- |
| Its first large download is asked for at 1.45 s, after the pack is posted and a listing has answered. | 1.0 s |
| The link has gaps until the last one ends, at 6.2 s. | 0.5 s |
| It then builds its tables, with the link idle. The typical laptop builds twice. | 2.1 s |

In a profile of 15 laptops of seed 802, 54% of the CPU rewrote the leaves of trees. Reading old leaves took 20% of all, and storing new ones 24%. Gathering the commits' changes took 15%, and unpacking downloads 6%.

## Why the last were last

**Saved.** These are the 600 traced laptops. Each is counted in the first row that fits it.

| the laptop | among the last 60 | among the other 540 |
| --- | --- | --- |
| had its upload fail, or a request before that | 6 | 31 |
| waited while a swap of the lander's failed | 21 | 15 |
| began before the first lander had caught up | 11 | 64 |
| had a poll fail | 4 | 11 |
| met none of these | 18 | 419 |

A failed swap stands out, since it delays everybody who waits. In one trace it took 0.6 s more to make it again. Of the six slowest, three met one. The other three began 6 to 7.5 s into the storm, just as the first lander took over. The last tenth waited 0.28 s longer for answers than the rest, and only 0.03 s longer for a core.

**Merged.** They waited for another laptop. The first word of a merge came 8.0 to 8.6 s into each storm, when one laptop had downloaded and built the 1,000 syncs. Of the last 90 laptops, 86 had begun before that. In the traced storms that one laptop then landed all 300 backlogs.

**Up to date.** They had a slower or a fuller machine, and hardly more to download: 5.2 MB against 5.1. One machine was three times slower than most in a test with `gzip`, and it had 40 of the last 90 laptops. Without it the p99 is 14.6 s.
The median laptop of the tail overlapped with six others on its eight cores. The last tenth waited 3.6 s for a core, against 0.4 s, and computed for 6.3 s, against 4.3.

So this tail is mostly the test's, and **the p99 of 16.8 s overstates what laptops with their own cores would see.** The target is missed all the same: on the best machine of each storm, the median was 7.3 s.

## Beside 0.6.0

These storms have `--scale 0.02`, the default four writers, `--deadline 90s` and no trace. They took turns in this order on 12 of those machines, which were 17 to 54% busy. Each pair had the same laptops on the same machines, and 61566d7a served the bucket for both.

| build | seed | saved: p50, p99, max | merged: p50, p99 | up to date: p50, p99, max | CPU: p50 | requests: p50, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 10e8e05e | 801 | 1.33, **2.19**, 2.40 | 1.72, 6.07 | 6.85, **9.78**, 10.23 | 4.16 | 51, 115 |
| 61566d7a | 801 | 1.33, **1.76**, 1.84 | 1.61, 6.74 | 6.90, **8.63**, 9.01 | 4.36 | 51, 108 |
| 10e8e05e | 802 | 1.33, **2.08**, 2.37 | 1.67, 5.95 | 6.83, **8.61**, 8.98 | 4.22 | 51, 107 |
| 61566d7a | 802 | 1.33, **1.74**, 2.17 | 1.59, 5.96 | 6.82, **8.64**, 8.97 | 4.06 | 53, 114 |
| 10e8e05e | 803 | 1.32, **1.72**, 2.56 | 1.75, 7.89 | 6.87, **8.74**, 9.02 | 4.14 | 52, 119 |
| 61566d7a | 803 | 1.34, **2.01**, 2.31 | 1.80, 6.65 | 6.92, **9.85**, 10.80 | 4.10 | 54, 111 |

The judge found all six right, and each held 15 rows. The medians agree within 1% until up to date, and the p99s overlap, so neither build is slower. **Both miss both targets,** of 1.6 s and 7 s, in every run.

## A first look at regions

This is one run at 6fbaac3a, on a machine with 8 cores and the host on loopback. The survey at scale 1 got a column `sites.region`, with 20 regions of 0.15 to 4.1 million rows. Names were not proved.

The backlogs are those of `lab fleet generate --scale 1 --laptops 620 --survey-seed 811 --seed 811`. A script, which is not in this repository, moved each one's sites and corrections into one region, and kept clashing pairs together. Regions held 26 rows. No backlog wrote a shared table, and the whole survey held none of its own, so holds at that level are not in these figures.
At the end `verify --regions` passed, and the four large tables had as many rows as the backlogs' statements imply.

| | took | CPU | peak memory | written | requests |
| --- | --- | --- | --- | --- | --- |
| the first `exchange` | 79 s | 175 s | **4.7 GB** | 1.5 GB | 804 |
| `regions` | 57 s | | | | |
| `verify --regions`, after it | 63 s | 73 s | 559 MB | 1 MB | 22 |
| the same, after 620 backlogs | 71 s | 82 s | 641 MB | 1 MB | 22 |
| an exchange of 300 backlogs | 5.5 s | 16.4 s, or **55 ms** each | 658 MB | 175 MB | 522 |
| 300 more, with the profiler's cost | 7.4 s | 18.7 s, or **62 ms** each | 692 MB | 204 MB | 518 |
| 20 more | 1.0 s | 2.5 s, or **125 ms** each | | 31 MB | 125 |
| an idle `exchange` | 0.2 s | 0.5 s | 107 MB | 1 MB | **43** |
| an idle `exchange --watch` | 45 s | 9.4 s | | 58 MB | **about 42 a second** |

The targets are 25 ms for a backlog, one request a region for an idle round, and 4 GB at ten times this size. An idle round makes a read and a listing for each region, and the watcher did not slow down in those 45 s. Peak memory includes mapped files.

| in the profile of 300 backlogs, with what each calls | share of the CPU |
| --- | --- |
| rewriting leaves, `tree.(*segment).applyTo` | 30% |
| reading chunks, `store.(*Store).get`, which the others call | 26% |
| walking the commits' changes, `history.(*Graph).stepsWithin` | 19% |
| looking up single rows, `table.(*Rows).Get` | 11% |
| lifting the regions' work, `regions.(*round).liftAll` | 10% |
| lowering the whole's, `regions.(*round).sendDown` | 8% |
| merging rows, `merge.(*rowMerger).mergeAll` | 7% |

These overlap. No single function takes over 5% by itself. Rewriting leaves alone is about 18 ms a backlog.

## Wrong guesses

- That twenty machines would give each laptop its own cores. The estimate left out the lab's own check, which needs nearly as much CPU as the sync. The next run should check the laptops after the race.
- That the disk would matter, at 230 MB for each laptop. Some thread waited for it in only 1.3% of the wait.
