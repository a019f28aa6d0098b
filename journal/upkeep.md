# Who pays for indexes and cleanup

All figures are for 25 million rows and 2 cores of a shared machine, whose load was 20 to 110. Bytes are steady there, and times are not.

## Problem

Indexes caught up when they were read, and offline commands collected before syncs did. Both kept work out of the sync, and so put it where people
least expect to wait. After a morning's 1,000 backlogs, from a folder:

| | before | now |
| --- | --- | --- |
| the sync writes | 279 MB | 305 MB |
| the first indexed query | 1.9 s, 370 MB | 0.03 s, nothing |
| the first edit | 1.4 s, 108 MB | 0.02 s, under 0.1 MB |

450,000 new counts are 11 MB of index entries, but they fall in nearly every leaf of the index.

## Indexes

An index is now three trees: a base, what was added and what was removed. With tombstones in one delta, a rank would need a scan; with two trees it is a sum, and
parallel scans and the page's scrolling rest on ranks. A change is sorted into them without reading the base, since the rows' difference says exactly what the index holds.

| how the sync learns what changed | its extra CPU | |
| --- | --- | --- |
| comparing the old rows with the new | not run alone; the query that did so took 3.5 s with its rewrite | kept for what no commit describes |
| **reading the commits' edits again** | 0.5 to 0.7 s | chosen |
| a hook in the build, which has those edits in hand | about 0.25 s less, by the profile | not built: builds also serve old commits and merge bases, which the indexes must not follow |

It begins as soon as the head is built, beside the merge and the swap. That took the wait from merged to up to date from 0.84 s to 0.55 (three runs each).

Folding the delta all at once would bring back the 370 MB every fifth morning. So the base is cut in 32 ranges, and a sync folds those where the delta is
thickest until it is a tenth of the base. They take turns without any state. A scan or a join through an index with a delta of 8% took 0 to 20% longer.

Any save brings the indexes up to date once 8 MB have been written since the last time. That has a price: on 2 million indexed rows an `INSERT` of them all takes
a fifth longer than it did, and a `DELETE` or revert of a tenth takes 20 to 45% longer. In return the query after the insert or the revert takes 0.02 s and not 0.5.

## Cleanup

A process in the background was turned down again, for the reasons in [cleanup.md](cleanup.md). Dropping dead chunks whenever the journal is sealed would be
free, but rests on no pack referring to the journal, which a repair breaks. So commands that are slow anyway collect: syncs, and large writes. A small edit does only
when small edits have themselves written a tenth of the store, and a count in the state keeps an interrupted sync's garbage from being charged to it.

A morning kills three fifths of the leaves that the last one wrote, so a pack is far cheaper to empty a day later. Twelve to fourteen mornings in a row, each of 630,000 new rows:

| garbage left in place | a sync writes, from the fifth day | the folder at the end, over a fresh clone |
| --- | --- | --- |
| 20% of what is alive, joining as before | 440 to 1,240 MB | 1.19 |
| 30%, and the smallest join that makes room | 530 to 820 MB | 1.21 |
| **25%, and large packs never joined** | 530 to 840 MB | 1.17 |

With 30% the bound came to 1.495 times what is alive, which is a little more than a clone, and the test of the folder's size failed. On each of those days the first query took
at most 0.08 s and the first edit 0.03. So only the first two mornings after a clone stay under 0.4 GB. Of the later ones, about 330 MB is the rows, 120 the
indexes and the rest copying. Less would take a delta for the tables too, whose roots are the commits' proof.

## Memory

At 250 million rows, the mapped indexes of the packs counted as the sync's memory. A large store now reads them from the file, behind a directory of three bytes a chunk
that answers nearly every miss. One table of that size then caught up with 600,000 rows in 105 MB. Two earlier runs took 160 MB and wrote a gigabyte more, since they joined
three packs of 372 MB; that is why large packs stay apart. Marking paid a system call for each chunk, 1.55 s of CPU at 2 GB, until it kept four more bytes of each: 0.5 s.

## Limits

- After about 5,000 small edits with no sync, at 1 GB, one of them collects. Marking alone takes 0.3 s.
- A switch to a distant branch whose tables are built, or a sync that is killed before it saves, leaves the indexes to the next query or save.

## Paying the indexes' price back

A large `INSERT` stayed slower than in format 1, and the indexes looked guilty. A profile of 2 million rows said otherwise: they took 0.8 s of 6, on all cores. The rest was one goroutine, which had SQLite find a row and then wrote it.
`UPDATE` and `DELETE` already handed their rows to a second goroutine, and now `INSERT` does too (3ef411ac). Inserting a tenth of a million rows went from 449 ms to 273, and the benchmarks of 0.4.0 (`git show 7b87ae2c:docs/benchmarks.md`) have the rest.

The query and the writer would then have raced for `last_insert_rowid()`. So it now changes only when the statement ends, which is also the rule for everything else that a statement writes.
Reading a table's difference once for all its indexes was considered, and not built. The indexes are a fifth of a large `DELETE`.
