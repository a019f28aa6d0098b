# Catching up with a year

A year is 700,000 commits and 600,000 small trees of edits. The target for a clone is 15 CPU seconds, which is 21 µs a commit. It is missed: the benchmarks of 0.4.0 (`git show 7b87ae2c:docs/benchmarks.md`) have 21 s.

Unless it says otherwise, each figure here is one run on a machine at a load of 50 to 150, where two runs of one program differed by up to a fifth.

## The problem

A profile of 32 s showed little work on rows. The clone stored each chunk, and then read each back twice: once for the index of history, and once for the tables.
Those 2.9 million reads took 9 s. Each missed the processor's cache in every pack that it searched, and then made a call to the system for 200 bytes.

A clone must hash each chunk, store it, mark it, and sort its edits. It need not read anything back.

## What was tried

| step | clone | kept |
| --- | --- | --- |
| before | 33.2 | |
| read small records in blocks of 8 KB; a flat table in place of the draft's map; less garbage for each commit (56bca7c3) | 28.5 | yes |
| work out a commit's traits once, and compare each pair of catalogs once | 26.9 | yes |
| index the commits as they arrive, from memory (61490d9b) | 22.4 | yes |
| save seldom while the link is ahead of the laptop (89835a0d) | 17.1, and 22 to 24 in later runs | yes |
| store each small leaf beside its commit | 21.3, beside 22.7 without it | no. Each table's sort then reads every block |
| leave chunks of up to 320 bytes uncompressed | 17.4 and 21.0, beside 17.3 and 17.9 | no. It also took 18 MB more |
| four cores in place of 32 | 22.1, beside 23.9 | no. A large clone needs the cores for its tables |

On an idle machine, the medians of three runs were 28.9 s before and 21.4 s after. The clone's memory rose from 602 MB to 744, since it saves less often.

A checkpoint stows the packs that have arrived early, so that a killed fetch loses none. From a folder the window is always full, and so every two seconds it stowed packs that it was about to read.
It now waits 20 s if the next pack is already there. A fetch that is killed on so quick a link downloads that much again.

The sync of a laptop that was away read every commit a third time, only to say how many rows it had received. That took 3.8 s of 22. The index now has a running total, and only splits and rejections are read.

## Wrong guesses

- I took the load for half of the cost, and expected an idle machine to meet the target. It gave the same figures. I should have measured there before I stopped tuning.
- I thought that `gc --remote` took its 279 MB for 9,000 goroutines, and then that a more eager collector would do. Neither changed it. The estimate of a snapshot's worth had left 50,000 commits in the cache. Without those it takes 227 MB.
- An earlier figure for this clone was 47 s. The same code took 29 to 33 here, so compare only runs that were made side by side.

## Not built

- Sorting each commit's edits as it arrives would spare the last reading back, which is about 3.5 s. It needs a second way of building tables, and would still not reach 15.
- Marks could wait until a question needs them. That would only move 4 s from the clone to somebody's first `blame`.
- Each change of schema ends a batch of edits, and every table that the batch touched is rewritten. Five years have 22 such changes, which is probably why that clone writes six times as much as a year's. Only the table that changed need be, which [has since been built](cheap-clone.md#changes-of-schema).
