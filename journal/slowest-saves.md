# The slowest saves of a plain storm

## Problem

With 100 real laptops that are 500 behind, the p99 of `saved` is [1.72 to 1.82 s](fewer-reads.md#a-plain-storm-with-real-laptops). The target of 1.6 s is **not met**.
The host fails 2% of requests, so we expected to find back-offs and new connections in the tail.

## Where the time goes

The runs are seeds 1 to 12 of `lab simulate storm -- -laptops 100 -window 20s -behind 200`, which makes 1,200 saves. Their p99 is 1.46 s, as it is at 500 behind.

A request takes 0.18 s, so waits come in steps of that. The ticket is posted at 0.69 s, and the polls after it end at about 0.88, 1.07, 1.26, 1.45 and 1.63 s.
Each save is counted in the first row that fits it.

| the laptop | saves | over 1.4 s |
| --- | --- | --- |
| began in the storm's first 1.5 s, while the lead was being settled | 97 | 10 |
| had its upload fail | 27 | 11 |
| waited while somebody's swap failed | 22 | 11 |
| had a read of the manifest fail | 94 | 25 |
| met none of these | 960 | 28 |

A failure costs about one step. The first repeat has no back-off, and finds the second connection open. With no failures at all, the p99 is still 1.44 s.
A swap whose answer is lost costs the lander more. In one trace it took 0.33 s, since the repeat had to wait for a connection.

## What was tried

Each is a letter of the variable `X` in [the trials' patch](slowest-saves-trials.patch). Waits are in seconds, and the last two columns are means over the seeds.

| | p50 | p99 | over 1.4 s | over 1.6 s | up to date, median | requests |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 1.16 | 1.46 | 85 | 7 | 3.15 | 49.4 |
| the same, on a host that never fails | 1.07 | 1.44 | 36 | 5 | 3.10 | 48.5 |
| A: a waiter polls twice in each round trip | 1.07 | 1.46 | 53 | 8 | 3.15 | 50.7 |
| C: the pack is sent twice | 1.10 | 1.48 | 71 | 5 | 3.15 | 51.2 |
| L: the lander lists twice as often | 1.07 | 1.49 | 68 | 9 | 3.17 | 51.5 |
| D: a waiter downloads nothing until it is saved | 1.24 | 1.46 | 85 | 9 | 3.59 | 44.8 |
| E: a new lander starts with 2 downloads, not 16 | 1.07 | 1.62 | 79 | 16 | 3.23 | 51.3 |
| R: a candidate reads the manifest beside its swap | 1.07 | 1.54 | 84 | 9 | 3.16 | 50.5 |
| S: listings leave the swaps' connections alone | 1.07 | 1.63 | 112 | 17 | 3.19 | 50.1 |
| W: a swap doesn't wait for a merge that is nearly done | 1.16 | 1.46 | 77 | 8 | 3.17 | 50.9 |
| A and C | 1.10 | 1.47 | 30 | 5 | 3.15 | 52.6 |
| A, C and L | 1.06 | 1.45 | 26 | 5 | 3.15 | 54.7 |

The median lies between two steps, so its jumps mean little. **None was taken.** The best thins the step at 1.45 s to a third, for five more requests, and leaves the p99 where it was. None was run with real laptops.

## The limit

In virtual time the protocol is at its limit of 1.45 s. Real laptops take 0.3 s more, in something that the simulation leaves out.

We traced one real storm, seed 611, but at a load of 100 on 32 cores, and its p99 was 2.02 s. The ticket was posted after 0.74 s at best, and 0.86 s at the median, against 0.69 s. From there to `saved` took 0.61 s at the median, against 0.38 s.
So time is lost both before the upload and in waiting for the lander. Our guess is the start of the process, the syncs of its disk, and a hundred catch-ups that share the machine with the lander and the links. That run was too disturbed to tell.
One machine for each 125 laptops and an office machine gave [1.64 to 1.80 s](great-storm.md), in a storm ten times as dense.

The next step is that trace on a quiet machine, and then A, C and L with real laptops. Where every wait is a little longer, they may move the p99 by a step.

## Wrong guesses

- That failures make the p99. They more than double the saves over 1.4 s, but add only two of the seven over 1.6 s.
- That a waiter's polls queue behind its downloads. Without them it is saved no sooner, and is up to date 0.44 s later.
