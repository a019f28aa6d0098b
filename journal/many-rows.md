# Merging and settling many rows

docs/benchmarks.md has the present figures, under "Merging many rows".

## The problem

A merge of a million clashing rows, and the `resolve` after it, ran on one core. On a busy machine they took 6.1 and 13.0 s, as in 0.2.0. A merge in which both sides had added to a million counts took 10.8 s there, where 0.2.0 took 2.0.

I expected the cure to be more cores. The profiles showed mostly work that was done twice, or from the root of a tree each time.

## What was kept

| cause | change |
| --- | --- |
| Each count's additions were looked up from the root of their tree, three times in all | They are read in the order of their keys (2f8f07eb) |
| Every conflict row was copied to a second ledger, and decoded three times before anyone saw it | The ledger is taken over as it is, and decoded once, on all cores |
| `resolve` passed each row through SQLite, decoded it three times, and read its table's row four times | Without a filter it lists the ledger itself. It skips the reads that can't matter for a cell |
| Encoding a resolution cost more than carrying it out | Those of small cells wait, and are encoded on all cores (4935a593) |
| `restore --from` read every edit in between, to see which rows had been inserted | It passes over the commits that only updated rows (9e9cb56a) |

`resolve` now uses under two cores on average. Writing the table, the ledger and the log is still one goroutine's work.

## What was not

**Looking our rows up ahead, on other cores** (4935a593, taken out in 0f9bafcb). These are three runs each on 4 idle cores, in seconds:

| a million rows | ahead | in the merge's own goroutine |
| --- | --- | --- |
| different cells | 0.93, 0.97, 0.91 | 1.04, 0.86, 0.90 |
| half as many, scattered among 8 million | 1.44, 1.72, 1.69 | 1.86, 1.52, 1.55 |
| additions | 1.97, 1.58, 1.84 | 1.82, 1.59, 1.58 |
| all clashing | 1.78, 1.70, 1.78 | 1.90, 1.56, 1.51 |

It gained nothing, and used more CPU. So the rows of one table are still merged on one core.

**Keeping what a lander has read about counts from one batch to the next.** `BenchmarkHotCounts` is about seven times slower than in 0.2.0, since each backlog goes through all the additions since its base. Each batch also reads those commits anew.
Sharing them cut the allocations from 2.0 to 0.8 million, and left the time at 1.2 to 1.3 s on a busy machine. Every backlog then went through the longest list that any had needed. It was not committed.

What would help is a set of bits for each base, made from that of the nearest earlier one. That was not built. It would save a lander at most 0.8 ms a backlog, and it would be more code in the place where a fault loses a count.
