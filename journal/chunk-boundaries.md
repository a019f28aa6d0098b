# Chunk boundaries, and cutting them on all cores

Laptops rebuild each other's trees from edits and compare roots, so cuts must depend on contents alone. They also decide how much an edit
rewrites. Unless credited, numbers are ours, for 18 million rows shaped like the survey's counts (`countRows` in internal/tree's
benchmarks), on a shared 32-core Xeon virtual machine. Sizes are exact. Times differed by up to 40% between runs.

## The rule

The earlier design research compared seven rules and recommended a key hash against a threshold that rises with the node's weight.
We took it, and checked it against the simplest rival, a fixed threshold with the same mean, on the first 3 million rows:

| rule | leaf weight: mean | p1 | p99 | max |
| --- | --- | --- | --- | --- |
| fixed threshold | 3,699 | 66 | 17,228 | 43,131 |
| rising threshold | 3,711 | 1,312 | 5,961 | 7,180 |

Edits land in big leaves more often than in small ones, so the fixed rule's tail is what gets rewritten. The rising rule's price is
that a moved cut can move the next. Chunks written by 20,000 single edits of each kind, in a tree of five levels:

| edit | mean | p99 | max |
| --- | --- | --- | --- |
| update, same size | 5 | 5 | 5 |
| update, 4 bytes longer | 5.01 | 5 | 13 |
| insert | 5.09 | 8 | 21 |
| delete | 5.08 | 7 | 16 |

That is 2% over the least possible. With prefixes dropped, the 171,872 leaves average 2,466 bytes, or 23.5 a row against 35.5 of key and
value. Inner nodes take 9.3 MB, so the 20 MB cache for them holds all of this table's.

The threshold only rises with weight, which gives a shortcut: an entry that did not end its old leaf can't end one that is no heavier
at that point. After a delete or a same-size update, no later key in the leaf is hashed. Unchanged entries are copied as bytes in any case.

## Using more cores

**First attempt: a pipeline** (commit a700ab8). One goroutine made every cut, while others loaded leaves ahead of it and hashed and stored
behind it. We guessed that cutting was an eighth of the work. It was far more once each leaf crossed between cores twice: with chunks
in memory, eight cores took the large patch only from 0.67 to 0.51 s, and made the build slower (1.4 to 2.0 s).

**Chosen: segments.** A worker takes a stretch of the edits and does everything for its leaves, though it doesn't know where the cut before
it fell. The main goroutine redoes the start of the stretch until both cut at one key, and takes the rest as it is. Begun at 20,000 random
rows, a build met the true cuts after 2.1 leaves (p99 8, max 15). Workers keep their first 12 leaves out of the store, so wrong guesses leave
almost no garbage. If the two never meet, the main goroutine has simply done the stretch itself, so the root never depends on the cores.

On the on-disk store, as wall time (CPU time), the better of two alternating runs:

| | cores | pipeline | segments |
| --- | --- | --- | --- |
| build | 2 | 2.3 s (3.9) | 2.0 s (3.9) |
| build | 8 | 2.0 s (5.1) | 1.0 s (5.1) |
| 600,000 changes in 75,000 places | 2 | 1.37 s (2.6) | 1.02 s (2.0) |
| 600,000 changes in 75,000 places | 8 | 0.82 s (3.4) | 0.45 s (3.0) |
| 1,200 changes in 150 places | 2 | 6.7 ms (12) | 7.2 ms (14) |
| 1,200 changes in 150 places | 8 | 5.0 ms (17) | 4.2 ms (20) |

- On one core the three take 2.8 s, 1.8 s and 9.2 ms. More cores halve the small patch's time and double its CPU. That suits a laptop,
  but a machine that plays many laptops should give each few cores.
- The first comparison showed no gain at all: both designs took 2.0 to 2.3 s to build on 8 cores. A block profile put 84% of the waiting on
  one lock in the chunk store's `Put`. The table is from after that was mended.
- Segments first cost memory: the large patch peaked at 109 MB on 8 cores, against 79. A shorter queue and a cap on a segment's length
  brought it to 89 MB (75 on one core).
- A build stops gaining at about 55 ns a row, the speed of the one goroutine that makes and copies the rows.

## Checking every leaf as it is loaded

Readers have no checks of their own, because a node is checked once, in full. That took 13 ns a row, and half of a scan. Copying each key's
suffix with a fixed-size move (commit 1e0efac) gained nothing: 22 ns a row either way.
A separate tight loop for entries with one-byte lengths brought the
check to 6 ns. We kept the check of key order, though a hash already guards against decay, since a faulty writer's node has a right hash.
A test then showed that this was not enough: two leaves, each in order and under a parent in order, could overlap, and a cursor returned
their keys out of order. Cursors, diffs and edits now check each leaf against the one before.

## Sorting

Imports and indexes feed the builder through a sort. The standard library's stable sort, all in memory (commit f5378a4), took 58 s and 3.2 GB
for 18 million index entries. Radix-sorted runs take 1.0 to 1.4 s and 0.55 GB on 8 cores. We did not try a heap of runs, which would merge on
one core. The sorter cuts the keys into ranges instead, and sorts each again with the code that made the runs.
