# The manifest is the end of a log

## Problem

The manifest must stay under 16 KB at 10,000 branches and a million syncs. It must name every pack, tell each push and ticket its outcome after a lost
answer, and let a laptop notice a restored backup. Hundreds of laptops poll it while one rewrites it five times a second over a 2 Mbit/s uplink, where each
kilobyte is 4 ms on the critical path.

## Options

| option | why not |
| --- | --- |
| Branches, packs and recent verdicts as three lists, each spilling to its own files | three spill rules; verdicts get forgotten, which needs a horizon that voids tickets and leaves a slow client with "unknown" for good |
| Branches in a prolly tree on the host | a lander would upload a path of chunks before every swap that touches a review branch: one more round trip |
| Index files merged as in an LSM tree | whoever triggers a large merge uploads megabytes on a field link |
| **One log. Branches, packs and verdicts are all derived from it** | chosen. A fresh clone reads the whole log, but it needs every pack anyway |

These were weighed on paper; only the last was built. Old records go to index files, and sixteen of those are listed by one of the next level, so no byte is uploaded twice.

## A rule of the design that was replaced

*"Each manifest names the one before by hash."* Every record has 80 random bits, the log keeps them all, and a laptop compares the id at the generation that it last saw.
That is as strict, costs 10 bytes a swap and not 32, and survives cleanup's rewriting of index files, which a hash chain would not. The recovery tests and the simulation hold it.

## Small packs ride in the record

A pack of up to 4 KB is inside its record. A lander's round is then one request and not two, about 250 ms and not 450. A one-cell sync uploads no file at all. Readers get the merge commits with the log,
which saves a request for each swap that they are behind.

The cost is a larger manifest: 2 to 8 KB during a storm.

## What failed

A writer first moved the tail to an index file whenever it was over 3 KB. After the first import the tail was just under that, so at the start of a storm every rival paid the extra round trip at the same moment,
and the first laptops took 3.0 to 3.3 s. Each writer now picks its own threshold between 3 and 7 KB, so someone who doesn't fold wins and becomes the lander. A lander uploads its index files beside its swaps.
