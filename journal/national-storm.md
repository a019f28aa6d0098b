# The national storm

## The question

Ten thousand laptops in 200 regions start to sync within a minute. How long are their four waits, and which of the bucket's caps, the exchange's CPU or the laptops' round trips is the limit?

A busy shared machine gives counts and no waits. A sixth of the regions seemed to need 20 cores, so one quiet machine of 32 was to answer for the laptops. It can't answer for the exchange, whose one process must keep up with six times as many regions and rows. That needs the whole storm.

The first guess was wrong: the machine of 32 cores was full, since the typical laptop is in a large region. So the sixth ran on ten machines, and ran right. The whole storm needs about 190 cores in its minute, and so forty machines of 8, beside the host, the office and the full copies.

## The benchmark

[`lab fleet national`](../docs/inside/fleet.md#the-national-storm) is a run of the one fleet. **b745a44e is the first commit that runs it right from end to end,** and later ones are measured against it.

**Each region is a survey of the generator's own,** with its own seed, its share of the rows and the whole's shared tables. So the planner, the witnesses and the judge of calls serve a region unchanged, and a machine plans only its own regions. Cutting one survey of 25 million rows would have needed the region of every sample in memory, and 21 million changes in one plan.

**A smaller storm has fewer regions, and not idle ones.** With all 200 in the bucket and a sixth of them at work, the exchange's polls of the rest would have come out of a sixth of the cap. The price is that the office has eight cores for a sixth of the work, so "in the whole" flatters. The exchange's CPU for a backlog doesn't.

**"In the whole" is read from the manifest.** A copy that syncs in a loop would cost as much CPU as the exchange, and add its own lag. The exchange's reports and the log's times are the product's own word. So the lab notes each head of the whole with its time, and looks up their histories afterwards.

**The whole is judged by its rows.** The judge of calls keeps a set of ancestors for each commit, which for 250,000 commits is 8 GB. It would also need to know how commits are lifted and lowered, and that changed four times on the day that this was written. The census knows only the plan, which backlogs are in the log, and `trail_held`. It sums a hash of every row in 256 slots for each table and region, so it needs no memory for rows, and makes them again only to name a wrong one. Its test plants 15 faults.

A region's calls still go to the judge of calls, less two checks that need both sides of a clash. The first runs tripped both, since the whole holds rows against work that the region never sees, and a full copy's held rows wait in the whole alone. The census makes both checks at both levels.

Laptops are checked after the race, as [the last entry](where-the-time-goes.md#wrong-guesses) asked.

## The whole storm

It ran once at **full size**, at bffda79c: 200 regions, 39 million rows, and 10,002 laptops in a minute, with seed 901. The regions' laptops were on 40 virtual machines with 8 AMD EPYC cores and 32 GB. The host, the office and the ten full copies had one such machine each. The network between them is tunnelled, and their speeds differ.

    tabletrail bucket serve --dir data --listen 0.0.0.0:9000 --reads-per-second 5500 --writes-per-second 3500
    lab fleet prepare national $at --part I/42 --regions 200 --survey-seed 901 --seed 901 --deadline 600s \
        --reads-per-second 0 --writes-per-second 0
    lab fleet race $at --part I/42 --start-at UNIX-TIME    # every third part with --trace and --timeline

**It was only partly judged,** since the exchange had not finished when the machines were given back. A build of the lab without the census checked each region's calls and history, and found them right: all 9,992 laptops started behind and their work is in their regions, and the 5,033 that stayed open had the right backlogs. The rows of the regions and of the whole were not compared.

The set-up was not the usual one either. The first day was made by bcda7547, and the laptops and earlier syncs by 77350245. After 23 minutes the exchange of those syncs still had up to 510 of the 25,000 to go, so the set-up was stopped there. The office went on with the copy that it had, and ran under a profiler.

Times are in seconds, and are of the regions' 9,992 laptops. A bold figure misses its target.

| | saved | merged | up to date | in the whole |
| --- | --- | --- | --- | --- |
| **The whole storm,** from the window's opening | | | | |
| half had finished | 31.5 | 32.5 | 36.0 | 442 |
| 90% had | 55.4 | 56.4 | 60.5 | over 660 |
| the last had | 65.6 | 76.2 | 89.5 | over 660 |
| the limit, for a laptop that starts at 60 | 61.2 | 61.4 | 63.5 | 63 |
| **One laptop's wait** | | | | |
| half | 1.27 | 1.79 | **3.98** | 417 |
| its limit | 1.2 | 1.4 | 1.9 | 3 |
| 90% | 1.75 | 3.33 | 8.73 | over 600 |
| p99 | **4.06** | **10.8** | **38.9** | **over 600** |
| its limit; its target | 1.45; 1.8 | 3.5; 5 | 3.5; 6 | 4; 60 |
| the last | 6.77 | 19.5 | 53.6 | **over 600** |
| half, and p99, on the 23 machines that were under 60% busy | 1.19, **1.93** | 1.61, 4.15 | 3.47, **6.23** | |
| the same on the five that were over 80% busy | 1.82, 5.62 | 2.98, 18.0 | 13.1, 48.7 | |
| **The quickest 90% spent their wait** | | | | |
| computing | 5% | 7% | 22% | |
| only sending or receiving | 4% | 9% | 16% | |
| on the disk | 0.1% | 0.1% | 0.5% | |
| waiting for the host's answer | 87% | 80% | 48% | |
| waiting for a core | 3% | 4% | 13% | |
| waiting with no request out | 0.1% | 0.3% | 1% | |
| **The last tenth were last for** | a full machine | a full machine | a full machine, and a large region | the exchange's queue |

The shares are of 3,250 traced laptops, and were [measured as before](where-the-time-goes.md#how-the-shares-were-measured). Their 103,466 requests took 0.31 s at the median and 1.13 s at the p99.

| a laptop that stays open, at the median | syncs behind | CPU | written | received | reads | up to date |
| --- | --- | --- | --- | --- | --- | --- |
| in a small region | up to 60 | 0.38 | 3 MB | 0.3 MB | 30 | 2.9 |
| in a mean one | 100 to 150 | **0.81** | 14 MB | 0.8 MB | 31 | 3.1 |
| in a large one | 250 to 375 | 1.9 | 47 MB | 1.8 MB | 36 | 4.2 |
| in the largest | 375 to 540 | 3.2 | 88 MB | 2.6 MB | 46 | 6.3 |

The mean laptop made **30.5** reads: 12 if it was closed, and 49 if it stayed. That is 4,900 a second of the cap's 5,500, and no laptop was throttled.

### How the limits were counted

Saved and merged are [as for full copies](where-the-time-goes.md#how-the-limits-were-counted), and merged's p99 also waits for one laptop of a large region to catch up. Up to date needs 0.66 s until the first byte, and then 1.5 MB at the median, or 3.5 MB at the p99, at 1.25 MB/s. In the whole needs the merge, a poll of up to a second and a swap. At 6 ms for a backlog, one core would keep pace.

### Why the last were last

**The laptops' tails are mostly the test's.** A region's laptops share a machine, and those of the largest need five of its eight cores on average. The five fullest machines had 11% of the laptops, but 57% of the last tenth to be saved and 74% of the last tenth to be up to date. Those waited for a core for 69% of their time. The quiet machines' figures flatter in turn, since they lack the largest regions. They still miss two targets, narrowly.

**The exchange is the limit, and at full size it falls far behind.** It had taken in 7,260 backlogs at the deadline of 660 s, with 3,490 s of CPU and 4.6 GB of memory. That is **480 ms** for a backlog, against 90 in the sixth, though it includes the round that was cut short. It landed about 1,400 at a time, every 100 s, and kept five cores busy on average. Its time was not divided further. The ten full copies were saved within 1.1 s, and the five that stayed were up to date in 144 to 159 s.

It also slows down as it goes. In the set-up it took in 35 earlier syncs a second when it had 15,000, and 19 when it had 20,000. Its folder passed 17 GB. The cause is not traced. In a profile of the storm's first two minutes, reading chunks took 24%, the collector 14%, rewriting leaves 14%, loading commits 13% and `moves.(*tablePast).openShifts` 11%. These overlap. The live heap was 2.4 GB, which is near the program's limit of 3 GB.

## A sixth of the regions

These have 33 regions, 1,651 laptops and a cap of 908 reads a second. They ran in nine parts on ten such machines, of which the host's and the full copies' had four cores. Each is one run, with seed 901. The judge found all right, by 37 million rows and 831 laptops that were up to date, and each held 91 rows. Waits are the median and the p99.

| | saved | merged | up to date | in the whole | reads | the exchange: CPU, memory, requests |
| --- | --- | --- | --- | --- | --- | --- |
| **b745a44e, the first** | 1.62, 6.35 | 2.71, 41.6 | 24.8, 54.2 | 98, 142 | 73 | 175 ms, 1.7 GB, 30,900 |
| f86e596e: rounds side by side; traced | 2.20, 25.0 | 3.65, 49.8 | 36.4, 70.9 | 57, 103 | 90 | 121 ms, 2.8 GB, 51,900 |
| 1532f718: laptops read less; traced | 1.32, 4.26 | 1.81, 14.6 | 9.7, 39.4 | 43, 98 | 36 | 125 ms, 2.8 GB, 38,200 |
| e913c7c5: the exchange lists less | 1.33, 3.62 | 1.85, 11.8 | 4.1, 34.1 | 22, 37 | 30 | 90 ms, 2.9 GB, 9,900 |

**The cap on reads is a cliff.** Once it is passed, retries keep it passed: in the second run 55% of all requests got 503. In the third the laptops would have fitted, but the exchange took 39% of the cap, mostly by listing the regions' queues as their lander. In the fourth, 3% got 503, and the tail of "up to date" is of two full machines.

### Failures

These are the same sixth at e913c7c5, with one run each. All passed the cap on reads, where the run without a failure stayed just under it. But these took their earlier syncs from the cache, and that one didn't. Even `exchange-killed` has 55 reads, so the cache may be the cause, and no plain run from the cache was made to tell. A judge was also reading from the same host during the first.

| `--failure` | saved | merged | up to date | in the whole | reads | the judge |
| --- | --- | --- | --- | --- | --- | --- |
| `landers-killed`: 26 were | 1.71, **6.35** | 3.87, **45.1** | 22.0, 70.7 | 42, 89 | 66 | right |
| `exchange-killed` | 1.60, 6.47 | 2.88, 35.3 | 15.5, 44.1 | 31, 74 | 55 | right |
| `reshaped` | 1.65, **6.83** | 2.78, 42.6 | 14.7, 49.4 | 125, 163 | 55 | **wrong** |

In `reshaped`, 363 rows were held, and two of them for no clash. They were one backlog's additions to shared counts. That backlog also had a true clash, and edits of rows that had moved. Every other row was right.

`two-exchanges` and `crowd-joins` were right with three regions and 26 laptops, on a busy machine that tells nothing of waits.

## Four regions

These ran on one machine of 8 cores, with 201 laptops. One region has two thirds of them, so the caps bind harder than in the country.

| | build | saved | up to date | in the whole | the exchange's CPU |
| --- | --- | --- | --- | --- | --- |
| the survey, two seeds | e913c7c5 | 1.62, 4.28 | 13.8, 34.7 | 20, 65 | 83 to 91 ms |
| the health programme, two seeds | bcda7547 | 1.81, 8.97 | 38.9, 69.3 | 44, 152 | 202 to 459 ms |
| the same | e913c7c5 | 2.11, 10.7 | 25.4, 71.2 | 26, 61 | 89 to 123 ms |
| 40 behind in a mean region, with no cap on reads | 77350245 | 1.34, 3.64 | 3.1, 6.7 | 4.8, 11 | 95 ms |
| the same with a standby, and `home-silent` | 77350245 | 12.5, 14.8 | 43.9, 85.3 | 54, 85 | |
| the same with `home-destroyed` | bffda79c | 11.6, 14.0 | 38.5, 88.2 | 64, 92 | |

All were right. The health programme's worst gap is its reads: 86 for a laptop against the survey's 51, with the throttled ones. That is not traced. With a lost home, the slowest laptop was saved after 31 to 33 s.

`home-destroyed` was wrong on three earlier builds, as in one run of this size at e913c7c5. A copy that had reached the home by a variable refused the standby's own endpoint, first on the curator's laptop and then in the exchange's copies of the regions. So the regions' work stayed out of the whole.

## Wrong guesses

- That a mean laptop is in a mean region. Half of them are in regions of twice that size or more, so the storm needs 0.97 s of CPU for each laptop, closed ones included.
- That one machine of 32 cores could time a sixth. In two tries it ran out of disk once, and lost a third of its cores to its neighbours once. Neither is in the tables.
- That a sixth predicts the exchange. It met the target of 60 s there, with eight cores to itself.
- That runs could follow a fixed timetable on a host with caps. Two set-ups overran it.
