# Merging keeps up

## Problem

In the great storm 50 backlogs arrive each second, each forked 1,000 syncs back. Three things kept `merged` behind `saved`:

- Nothing is merged until some laptop has caught up, and nine in ten are closed before that.
- A swap carried at most 32 backlogs, and the merger stood idle while each batch was uploaded.
- A backlog cost 18 to 20 ms of CPU, which is a whole core at that rate. The aim was 8 ms, and it is **not met**.

## The office machine

| option | verdict |
| --- | --- |
| It stays the lander for good | A lander must swap every 6 s, which adds 14,000 records a day to a log that forgets nothing |
| It takes the lead from any laptop | One with a slow uplink or a hung disk would take it back again and again. Two would need a mark in the manifest to keep from fighting |
| One sync that never ends | Its memory grows, and its tables and local cleanup wait |
| **The watch reads the manifest each second, and starts a sync that stands by** | Taken. That sync offers when the lander can't merge or asks to leave, and goes first when one falls silent. It needs nothing new on the host |

Only the last was built. Its price is that a laptop which merges goes on doing so, for up to two minutes.

## Batches that grow

One batch waits for a swap, the next is uploaded, and a third takes entries until that upload has been handed over, or until it has 576 KB of packs.
We also thought of putting several batches in one record. That needs rules for verdicts that a later batch overturns, and larger batches share more leaves anyway.

These are p99s of the wait until the host has merged a laptop's work, closed or not, in seconds. Each is one seed of `lab simulate storm -- -behind 1000 -lids 0.9`, at 15 ms a merge.
The last column also has [the pack as its own ticket](../docs/inside/protocol.md#sync), a candidate that names a laptop which offers, and a truer pool of connections in the simulation.

| storm | batches of 32 | growing batches | and offers heard |
| --- | --- | --- | --- |
| 3,000 in 60 s, no office | 14.5 | | |
| 3,000 in 60 s, office | 6.3 | | |
| 1,000 in 20 s, no office | | | 16.9 |
| 1,000 in 20 s, office | | | 2.2 |
| the same, at one swap a second | 38.2 | 16.5 | 5.9 |
| 1,000 in 5 s, office | 14.0 | 14.7 | |

An empty cell was not run. A run of 3,000 took up to 30 GB and 9 minutes, so the later ones keep its rate for a third of the time.
Growth gains nothing in the burst, where 1,000 merges take 15 s in any order. Larger batches there make each backlog wait a little longer.

## The CPU

`lab fleet queue` has one sync on two cores merge 400 backlogs, and judges the outcome. Before these changes it took 15.7 s of CPU with its rehearsal, 16.4 s with `--drop-samples`, and 18.3 s with `--hot-counts --names-proved`.

A backlog changes about 110 leaves of 4 KB, by arithmetic. One read and one write of each would take 2 to 3 ms. But each was read five times: to merge, to build, twice to find the commit's own edits, and to replay those.

The figures below are ms of CPU for a backlog, for the whole sync without its rehearsal, from a folder. The machine's load was 70 to 400 on 32 cores, and one build varied by a third, so only the larger gaps mean anything.

| queue | before | after |
| --- | --- | --- |
| scale 0.02 | 25.5, 30.8, 22.6 | 21.9, 20.3, 16.8 |
| with deleted samples | 28.3, 24.5 | 19.2, 18.1 |
| with hot counts and proved names | 27.2, 32.5 | 22.2, 24.4 |
| scale 0.25 | 43.7, 37.3 | 31.5, 25.1 |

Each change was then taken out alone, at scale 0.02. With all of them the mean was 19.7.

| without | three runs | mean |
| --- | --- | --- |
| the merge naming its contested rows, in place of a comparison of the tables | 23.5, 26.3, 21.2 | 23.7 |
| one walk for all of a batch's deletions, which skips commits that only add rows | 20.2, 24.4, 25.4 | 23.3 |
| the log of shifted keys kept between batches | 21.8, 23.8, 21.8 | 22.5 |
| one lookup for neighbouring rows with one parent | 20.7, 18.6, 23.9 | 21.1 |

The last is within the noise. Tags in the node cache, one pass less over a side's shifts, and no goroutine for an unchanged table were each 2 to 3% of a profile, and were not timed alone.
Growing batches took 10.5 s to 9.8 s of CPU and 9.1 s to 6.4 s on the clock, in one run.

`.ci/stale-storm` counts 15,971 allocations for a backlog with these changes, and counted 24,931 without. All the times above are from before the store kept leaves as patches.

The list of contested rows is only a hint. The replay checks every old value and the tables' hash, so a commit that passes it is the one that the comparison gives. If it fails, the tables are compared after all.
We ran both ways on 4,300 merges of the tests and the model. 4,255 gave the same bytes, 45 fell back, and none differed.

### What lost

| option | three runs | why not |
| --- | --- | --- |
| A node cache of 180 MB in place of 6 | 13.4, 18.0, 19.2 | The peak memory rose from 235 to 385 MB. In an earlier pair of runs it gained 6% |
| No replay of the merge commit | 16.1, 14.4, 16.5 | It is the check that every other laptop can build the head |

What was left then was flat: the two builds of each leaf, its lookup, and a dozen passes over each commit's edits. Reaching 8 ms needs one read of each leaf for all three uses, and the edits kept decoded.

## Merging once

Entries that another lander left were merged twice, since the [rehearsal](deadly-entries.md) threw its work away. And each merge built its leaves twice, the second time in the replay.

These are seconds of CPU for the sync of `lab fleet queue --scale 0.02` and its rehearsals, on copies of one host. Each row adds to the one above, and is one run under a profiler, at a load of 100 to 400.

| | 400 backlogs |
| --- | --- |
| before | 17.4 |
| the rehearsal sends its commits down a pipe, and the sync builds the head from them | 9.5 |
| it saves commits and tables to the laptop's disk instead, which also needs less code | 8.4 |
| a commit is recorded from the edits in memory, and its replay is the only build | 7.4 |

The last row keeps both of the replay's proofs. Others can build the head, since that is how it was built. It has the merge's rows, since the edits that the replay applied are compared with the merger's.
We also thought of keeping the first build, and comparing sums of hashes of the edits in place of the replay. One write that the sum missed could then land a commit that nobody can build.

Keeping a backlog's joined edits in memory took a later pass over them from 2.3% of a profile to 0.5%.

Three runs in turn then gave 14.5, 13.5 and 13.8 s before, and 7.0, 6.4 and 6.3 s after. The later program also had changes to the chunk store. That is **35 ms and 16.5 ms for a backlog**.
With no rehearsal it took 6.1, 8.0 and 6.1 s, so the protection is now nearly free. On the clock the runs took 13.8, 12.7 and 12.2 s, against 7.2, 18.5 and 6.7. We did not trace the slow one.

What remains, without a rehearsal:

| | share |
| --- | --- |
| looking up and writing their rows, of which reading leaves is 9 | 23% |
| rewriting leaves | 19% |
| moves, duplicates, constraints and splits | 21% |
| three passes over a batch's edits: to record, replay and compare | 9% |
| unpacking, checking and joining packs | 7% |
| the garbage collector | 6% |
| the laptop's own indexes | 5% |

Two trials lost:

- **Reading the next backlog's leaves on the second core.** Merging took 4.6, 4.9 and 5.0 s in place of 5.6, 5.0 and 5.1, for 13% more CPU. It was later [taken for more cores](#four-cores).
- **A hint for the B-tree of pending edits.** Its share went from 6.2% to 5.4%, which is noise.

## Four cores

A lander merged 92 backlogs a second on four cores, and the aim is 170. That is **not met**. One core binds, since backlogs are merged one after another: two cores gave 71, and six 106.

Two trials were timed at 10e8e05e, in twelve replays of one rehearsal of 306 backlogs at `--scale 1 --behind 100`. Both need a switch from a package that is not kept.

| | CPU for a backlog | a second: median; range |
| --- | --- | --- |
| as it was | 20.3 ms | 92; 52 to 124 |
| [a long new key is taken for free](lander-guess.patch), and the build checks that | 16.6 ms | 108; 68 to 139 |
| [other cores merge the next backlogs](lander-crew.patch) against the batch's start, and their writes are adopted | 20.4 ms | 146; 112 to 200 |
| both | 17.2 ms | 170; 106 to 223 |

Neither was taken. The second skips every rule that relates two keys of two backlogs, such as duplicate deletes, twins, moves that meet and unique values. Only 11 of 302 backlogs shared no row with the earlier ones of their batch, so a test for disjoint backlogs would spare nothing. It would need those rules stated a second time, by the cell.
The first lets a trial merge, and so a split, rest on a guess that only a later build checks. Checking each guess on a spare core would be safe, but that is only reading ahead.

So spare cores now read the leaves of the next backlogs, which decides nothing. On two cores they don't. These are five replays in turn of the sync of `lab fleet queue --scale 0.1 --behind 100 --laptops 300 --cores 4`, at a load of 60 to 70. All gave the same tables.

| | seconds | CPU seconds, median |
| --- | --- | --- |
| before | 3.38, 4.16, 3.52, 3.28, 3.17 | 5.9 |
| reading ahead | 3.26, 3.39, 3.01, 2.83, 3.20 | 6.1 |

On a quiet machine and at `--scale 0.25`, the same sync took 3.74, 3.58, 3.75, 3.86, 2.82 and 2.77 s at 369b9d0b, and 2.92, 2.82, 2.87, 2.77, 2.65 and 2.50 s at 497f27c6. The first four also sent three times as much, which we did not trace, and other changes lie between the two builds.
So the fair gain is that of the last pair: from 107 to 117 backlogs a second, start and end included, for 8% more CPU.

On the busy machine, adding a backlog then takes about 6 ms on the clock, and its share of the seal 2.3. The next step would be to seal one batch beside the next, which needs a merger that starts from edits that have no commit yet.

## A lander that is killed

Its successor is a laptop that waits to be saved, and so has all of its catching up before it. Meanwhile those that had nearly caught up found their own work merged, and left.

| option | verdict |
| --- | --- |
| A deputy, which stays caught up while the storm lasts | It needs an election, and makes five polls a second and reads every pack, in each region. Not built. |
| **A laptop whose sync took over 5 s reads the manifest once more, and offers to lead if the lander doesn't merge** | Taken. It costs such a sync one read, and nothing where catching up is quick. |

These are p99s of the wait until the host had merged the work, among laptops that began from 10 s before the kill. They pool seeds 1 to 3 of `lab simulate storm -- -laptops 120 -window 70s -behind 400 -link 3g -lids 0.5 -kill-lander 45s`. On that link a catch-up takes 18 s.

| before | after |
| --- | --- |
| 23.0 s | 16.3 s |

In one trace nothing was merged for 13 s: 5.6 until a waiter had taken over, 4.5 until a laptop had caught up, built and offered, and 2.8 for the handover. Most of that is round trips, which take about half as long on a field link. The great storm has not been run again.

We first tried this with `-office`, and saw no change at all. The simulation's office machine starts again when it is killed.

## The lander's own downloads

In a burst the lander merged one entry with each swap, for 12 s. The laptops that had stayed were each fetching every pack, and the host throttled all alike.
The lander took its slow listings for a full link, and cut its downloads to a few at a time. A listing during which the host throttled no longer counts so.

It then still stood idle for seconds with hundreds of entries at hand. Their downloads were goroutines that raced for the window, so old entries could come last, and [no entry may overtake](bugs/K13-sync-overtakes-its-earlier-one.md) an older one. They now go in order.

These are p99s of the wait for `merged`, closed or not, with no office machine. Each is seed 1 of `lab simulate storm -- -laptops 1000 -behind 1000 -lids 0.9 -merge-cost 10ms`, which is less than a merge costs on the busy machine above.

| | `-window 5s` | `-window 20s -kill-lander 15s` |
| --- | --- | --- |
| before | 32.1, 32.8 | |
| throttled listings | 26.8 | 21.6 |
| downloads in order | 21.9 | 18.4 |
| with pledged jobs of joining, and other changes | 25.3 | |
| target | 16 | 20 |

The burst's target is **not met**. Nobody can merge for the first 12 s, which go to downloading the backlog of the absence and to the 5 s that the simulation charges for building it. Then 1,000 merges take 10 s, while the others still use up the host's reads.
In the same bursts `saved` had a p99 of 2.1 to 4.7 s. In the two worst, the lead passed through four laptops in the first 3 s, before any merge.

## The first merge of a plain storm

With 100 laptops that were 500 behind, the p99 of `merged` rose from 5.17, 4.44 and 4.41 s at eed2e1ef to 5.14, 4.96 and 5.35 s at 2597ea71. It is the wait of the first laptops, until one has caught up. We have **not cured** this.
Those were seeds 511 to 513 on a quiet machine. As medians of the p99s, `merged` went from 4.44 to 5.14 s, and `saved` from 2.01 to 1.73 s. [A later comparison](fewer-reads.md#a-plain-storm-with-real-laptops) shows no clear change in either.

Our guess was the leaves kept as patches, or the indexes that follow beside the build. But one laptop alone used 1.90 and 1.79 s of CPU until its merge at eed2e1ef, and 1.90 and 1.72 s in a build later than 2597ea71. It also received a tenth less.

Traces of 15 real laptops, on two seeds of each build, showed two other differences:

- Downloads began about 0.8 s after the start before. Now a laptop that tries for the lead starts them once its swap has ended, at 1.0 to 1.4 s. They used to start during the search for its base, which now ends with the upload.
- Before, the first lander made the first merge. Now another laptop caught up sooner, and the handover took 0.4 s and a poll. A laptop that offers starts to merge only once it is named.

Starting a candidate's downloads at once ([patch](lander-early-downloads.patch)) gave p99s of 6.61, 7.27 and 7.05 s in place of 6.60, 7.22 and 7.18, in the simulation with 40 laptops. The medians fell by up to 0.3 s.
That shows too little to take it. The machine was too busy to time it with real laptops. Merging while an offer is on its way was not tried.

## Reviews

A bulk answer in a review of 67 branches that touch one row took 6.9 s of CPU. We expected the merges themselves to be the cost. But each turn began a new log of shifted keys, and read all the commits since the base again.
With the log kept, it takes 0.9 s, and gives the same tables and conflict rows. Every branch is still merged again.
