# Save first, merge after

## Problem

The storm's 2.3 s held only for laptops that had missed nothing. Only a merge could be saved, so nothing was saved until some laptop had downloaded all that it lacked.
A laptop 1,000 syncs behind waited 12 s alone, and 410 s on EDGE. In a storm of them the p99 was 14.6 s. A burst waited for one core's merging, and a backlog of over 20,000 rows
went without a ticket, one to a swap.

## Options

| option | saved, 1,000 behind | cost elsewhere |
| --- | --- | --- |
| Catch up faster, and keep saving as merging | at best the link's time: over 4 s on the field link, and 3 minutes on EDGE | none, and it is [worth doing anyway](../docs/inside/protocol.md) |
| Push a branch for each laptop, and merge those later | one swap for each laptop | 300 rivals for one file, and 1,200 refs in every fetch |
| Call a posted ticket saved | 0.7 s | untrue: no swap names it, so cleanup or a restore may lose it |
| **Queue tickets in the log, and merge behind** | **1.2 s** | a second swap for each sync; about 100 bytes more in the log; a lander that has caught up must be found |

Only the last was built. The first two are arithmetic from earlier runs.

## Choices within it

- **A ticket's name is its entry**, so the lander needs a listing and nothing else. It can be the stalest laptop in the storm.
- **A roll of record ids in each index file.** The check for a restored host comes before `saved`, and walked down the index files, a round trip for each level. Now it is one ranged read of 10 bytes,
  beside the ticket's upload. The morning's `saved` was 1.43 s before, on a busy machine, and is 1.24 s.
- **A laptop with nothing to download still merges first**, and saves in one swap. That keeps one cell at 3 requests. It gives up after 400 ms, and queues.
- **Batches are stacked.** The merger builds the next batch on the one in flight, so merging never waits for a swap.
- **The next swap waits a third of a round trip for a batch.** A batch is ready 10 to 40 ms after the swap that queued its entries, and the next swap had just left.
  In the simulated fresh storm the median wait until merged fell from 1.75 to 1.52 s, and `saved` stayed at 1.21 s.
- **An entry of over 100,000 rows is merged apart**, and its result then with what has landed meanwhile, so it holds up no batch.

## The lander's speed

One sync merging a queue of 599 backlogs at scale 1, on 8 cores:

| node cache | `GOGC` | backlogs a second |
| --- | --- | --- |
| 6 MB | 45, as for any sync | 108 |
| **6 MB** | **150** | **176** |
| 6 MB | 300 | 177 |
| 96 MB | 45 | 154 |
| 96 MB | 150 | 186 |

The guess was that the small cache was to blame, since 4 of 11 CPU seconds go to loading nodes. But nearly every leaf is read for the first time, and it was the collector. More than four cores gave nothing:
a batch spends 5 ms on each entry in turn, and 3.5 ms for each in building, recording and replaying, which is spread over the tables.

## What went wrong

| seen | cause | change |
| --- | --- | --- |
| One seed in about 6,000 never ended | after a lost swap, each batch was stacked on one that rested on the dropped one, and was dropped in its turn | nothing is stacked on a batch whose base was dropped |
| A sync against a restored host said "may or may not be saved" | its ticket was posted before the check had answered | a ticket whose base the log lacks can never be queued, so the outcome is known |
| A host with a queue and no branch could not be cloned | the first work was queued like any other | the first work is pushed |
| `status` said "behind" after a lander's sync | its branch moves early, and it then fetches more | it moves once more as it ends |
| Starting a lander's downloads of tickets before it has caught up | gained nothing in six simulated storms | not kept |

A reading of the first version against the design's rules, by a model that had not written it, gave nine faults where queued work met cleanup, a restored host or a failed retry.
Each is now a test in `internal/remote/queue_faults_test.go` or `queue_upkeep_test.go`. The [model](../docs/inside/checks.md#the-model-of-the-queue) and the simulation each catch the removal of every rule.

## Figures

The [benchmarks](../docs/benchmarks.md) have the current ones. The stale storm's saved p99 went from 14.4 to 1.9 s, timed in turn on the same 16 machines.

**What it costs.** In a fresh storm the p99 until merged is 2.4 to 2.8 s, where saving by merging took 2.1 to 2.5 s. The medians are equal, but the work now meets the faults of two swaps and two polls.
Over eight simulated storms, a gap for other writers after 96 swaps in place of 24 gained 0.06 s, and 6 downloads beside the polls in place of 16 gained 0.03 s. Neither was worth its cost to pushers and to catching up.
A laptop that is closed on `saved` and never hears its verdict sends the same commits again with its next work, and everyone downloads them twice.

**The destroyed leader** misses its 4 s: 4.7, 5.1 and 4.6 s. The election takes about 1 s. The fleet tool's balancer keeps a laptop on a silent node for 2 s, so even half a minute later one laptop in five
takes 3.1 to 3.5 s. In the first run the lander changed too; in the third it was swapping again 2 s after the loss, and the p99 was hardly better. A balancer that shared what it knew would
hide that, but it would change the test and not the product. Laptops that are given all five addresses were not tried.

**The reshape before it** cost nothing: three fresh storms in turn gave a saved p99 of 2.14, 2.46 and 2.42 s at 33deea2, and 2.06, 2.28 and 2.50 s at b0e871d.
