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

What is left is flat: the two builds of each leaf, its lookup, and a dozen passes over each commit's edits. Reaching 8 ms needs one read of each leaf for all three uses, and the edits kept decoded.
A rehearsal still repeats the whole merge, and so doubles the cost of entries that another lander left.

## Reviews

A bulk answer in a review of 67 branches that touch one row took 6.9 s of CPU. We expected the merges themselves to be the cost. But each turn began a new log of shifted keys, and read all the commits since the base again.
With the log kept, it takes 0.9 s, and gives the same tables and conflict rows. Every branch is still merged again.
