# Why the tables are not layered

## Problem

A morning's sync takes about 6 s of CPU on a fast machine to apply 4 MB, and the aim was 4 s. Half of it rewrites trees. New rows have random keys, so 600,000 of them fall in most of the tables' leaves.
The [indexes](upkeep.md) avoid that with a small delta beside their base, and a morning rewrites only 7% of their chunks. Would the same do for the tables?

## What was measured

`BenchmarkMornings` in `internal/storage/tree` (fb225f0) keeps 18 million counts in a real store, and adds 450,000 rows in clusters of eight for each morning. It times mornings 7 to 14 on one core, twice.

| | seconds a morning | written |
| --- | --- | --- |
| **flat, as today** | 2.5, 2.7 | 153 MB |
| layered, with the delta held at a tenth of the base | 2.7, 2.7 | 89 MB |
| layered, and folded in memory for the root's hash | 5.7, 5.9 | 89 MB |

We had expected layering to take a third of the time, from that 7%. But that figure is of the first morning after a clone, when the delta is empty. From the fifth on, a morning rewrites the whole delta and folds a quarter of the base,
and looks each row up in the delta first. The disk gains, and the processor doesn't.

A table also needs what an index doesn't: a commit names its tables by hash, and that is the proof that two laptops have the same rows. With the hash, layering takes twice the time. So the tables stay flat.

## Where the time goes

This is the profile of one catch-up of 1,000 backlogs, at 25 million rows. No part is large.

| | share |
| --- | --- |
| reading old leaves: finding, unpacking and checking them | 21% |
| storing new ones, of which compression is half | 25% |
| sorting the commits' edits, once for the rows and once for the indexes | 13% |
| collecting garbage, and allocating | 15% |
| unpacking what was downloaded | 7% |
| the rest, mostly finding places in leaves | 19% |

Three things would each buy a little, at the price of something else that is measured:

- Letting the heap double between collections saves a tenth of the CPU, for 30 MB more memory.
- Mapping the packs' indexes would save their reads, which are 4%, for about 15 MB.
- Leaving new leaves uncompressed would save 12%, and write more to disk.

Together they would not reach 4 s, so none was taken, and the target is missed. What might reach it is smaller leaves, which is a change of every hash.
