# Making the exchange quick

## The problem

One office machine must take up the work of 200 regions: 170 backlogs a second, at 25 ms of CPU each. At 25 million rows in 20 regions a backlog took 55 to 62 ms, the first exchange 175 s and 4.7 GB, and an idle round 43 requests. Each round waited for its slowest region, and each exchange read both logs from their start.

**The 25 ms are missed: a backlog takes about 43.** **So is the rate: at 200 regions, eight cores took up 35 a second or fewer.** 250 million rows were not tried.

## The roofline

A backlog of 600 changes touches about 140 leaves. Building the whole's tables from them takes 6 ms, and the region's 3.6. Only one round at a time can land, so 170 a second leave 5.9 ms for all that is serial. To have a storm in the whole within 60 s at the p99 takes about 100 a second.

## How it was measured

`go test ./internal/regions -run '^$' -bench Exchange -scale 0.8 -regions 40` makes the fleet's survey with uneven regions and proved names. The runs below replay 280 of its backlogs on 4 million rows, from saved hosts. The whole held none of them. The figures are CPU on four cores of a busy machine, mostly of single runs, which differ by up to 30%. So trust the phases' shares and the counts, and no small step.

| change | before | after |
| --- | --- | --- |
| Lifting asks the head and the shifted keys whether a key was free, and follows one row's edits for its old value. No old table is built. | 67 to 75 ms, on other rounds | 57 |
| Regions are lowered side by side. One takes a table that it has built already if the whole made the same edits, and shared tables by their roots. | 57 | 67, within the noise |
| Rounds overlap, and take at most 1,500 syncs, evenly from the regions. | 67 | 54 |
| A signature is checked once, lifted commits are packed while they are decided, and pending edits are searched by their keys' first bytes. | 54 | 48 |
| the same, in wall time of the serial part | 10.9 ms | 6.7 |
| The logs are read from a noted receipt, and old pairs are found by the index. The copies build an index only when a merge asks for it. | 48 | 43.5 |
| the same, for a cold exchange with nothing to do | 330 ms | 120 |
| A match of field 81's CRC-32 is confirmed by that commit's own edits. Full copies gain too. | 408 chunks read, in the test | 14 |

The 43.5 ms are: the region's fetch and build 5.3, lifting 7.7, signing 1.4, merging 5.7, the whole's build 5.5, packing 2, lowering 7.4, sending 2.4, the whole's sync 0.9, and the collector 2.5. No one part is the limit any more. The serial 6.7 ms alone would allow 150 a second at this size.

Rows that come parent by parent are now routed once for each, and at most eight regions are made at once.

| rows, regions | first exchange, CPU | its memory | `verify --regions` |
| --- | --- | --- | --- |
| 5 million, 40 | 28 s, then 19 | 1.1 GB, then 0.8 | 10.5 s, then 4.6 |
| 25 million, 20 | 175 s, then 70 | 4.7 GB, then 3.1 | 73 to 82 s, then 27 |
| 25 million, 200 | 106 s | 3.1 GB | 32 s |

The 3.1 GB are the collector's limit. At most 1.1 GB was live.

## What the fleet showed

A sixth of [the national storm](national-storm.md), with 33 regions and 1,651 laptops on quiet machines, found two faults that the benchmark couldn't.

| the exchange | CPU for a backlog | in the whole: median, p99 |
| --- | --- | --- |
| as it was | 131 ms | 88 s, 118 s |
| with the first three changes above | 121 ms | 57 s, 103 s |
| the same, in a later run | 125 ms | 43 s, 98 s |
| with the next two, and both cures below, on ten machines | 90 ms | 22 s, 37 s |

- **Each merge of a region's lander looked its rows up in all edits since its basis.** That grows with the square of the lag, and took 29% of the CPU. A set of the added keys now answers it.
- **The exchange became every region's lander,** since it was always caught up. Its 21,000 listings took two fifths of the bucket's reads. It now lands a queue only once nobody swaps, or after 15 s.

**At 200 regions and 25 million rows it slowed as it went,** on eight cores: from 35 backlogs a second to 19 after 20,000, at 270 ms each and 3.4 GB. That is not mended. Profiles of the storm that followed show two likely causes:

- A merge reads which keys were shifted since its base, and a base of some days ago lies behind more commits than the cache holds. Decoding them again took 8% of the CPU, in the serial part.
- Each copy caches up to 50,000 decoded commits, which were 470 MB of a heap of 1.5 GB. The heap then grew to 2.4 GB, and near its fixed limit of 3 the collector can take half the cores.

## Shared rows, and two exchanges

If each round's changes to shared rows went to every region, a morning would again grow with the country. They now wait for the region's next receipt, or an hour. That costs a property: lowered commits no longer follow from the whole's history alone, and two exchanges may put one addition into different commits. So an exchange gives up its push if it meets an image that it has not seen, and lowers again.

## A merge that never ends

A failed merge could be set aside, but one that hung or took all memory met every later exchange too. Each now has limits, and is noted in a file while it runs, so that a death counts as well. Three strikes allow for a machine that is busy or switched off. A merge that ignores its cancellation is left running, which keeps its memory until the process ends.

## What failed, or was not built

- **Merging each region on a core of its own** was the plan. The merge proved to be 5.7 of 43 ms, so a scout reads ahead for one serial merge instead. That keeps one judge, and its order. It would be the next step for the rate, and gains no CPU.
- **Not building the region's tables** would save 3.6 ms, but a receipt names their roots.
- **Reading only one region's part of "ours"** is unsound, since a row may have moved in from another.
- **A short cut for the merges of a region's lander** would save 1.8 ms, for a second way to lift.
- **A rest that grew with the number of busy regions** was replaced by one that follows the rate of syncs.
- **The first benchmark held a third of its backlogs,** and its profile led to the rare paths.

## What is still slow

- A clash of deletions or moves in the whole reads all changes since its base. [A trial](regions-exchange-trials.patch) that skips this for two plain deletions in one region took harsher work from 86 ms a backlog to 59. The same patch reads only the review branches that have moved, and ages the regions' caches of commits, whose gains were not measured. It has not passed the long tests.
- An old row of a table whose definition has changed since is found by building that table.
- A laptop's first exchange reads both logs whole.
