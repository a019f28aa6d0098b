# The fleet tool

The figures here come from a shared 32-core machine.

## One tool for every build

A gain can only be shown by timing the old and the new build with the same instrument. So the tool knows the command line and nothing
behind it. What it caches of a host is the remote's files, read and written through S3 calls, not the server's folder. Copying that
folder with hard links would be quicker, but is only safe while the server never rewrites a file, and is no use for a cluster or for
MinIO. The same cache has filled all three. Filling a host with the survey's 369 MB takes a second or two.

The survey's seed is apart from the run's. Five seeds then share one import, and the earlier syncs of the morning run are played once.
For that they are planned first, and the laptops' backlogs keep clear of their cells.

## Is the generator's data like the reference data?

Chunk sizes and bytes on the link follow the data's entropy, so a generator that compresses better would flatter the product.

| at scale 1 | reference generator | ours |
| --- | --- | --- |
| rows | 25,000,000 | 25,000,000 |
| CSV | 1,670 MB | 1,677 MB |
| the first 20 MB of `species_counts.csv`, gzipped | 3.645 MB | 3.640 MB |
| the baseline's push | 371 MB | 369 MB |
| the baseline's one-cell sync, on each harness's own link | 1.36 s | 1.34 s |

The recode covers the first species, not a range of keys. A range would touch a few thousand neighbouring leaves, and a real
recode touches leaves all over the table.

## An oracle that doesn't merge

Where no two changes clash, a merge has one right answer: the survey with every landed change applied, in any order. So the oracle
takes each laptop's word for its outcome, applies the landed changes to the rows as the generator makes them, and compares whole rows.
Looking only for each change would miss damage to a neighbouring cell. Which of two clashing laptops lands depends on timing, so it
demands only that at most one value lands, and that whoever went to review clashes with it. Its tests plant 26 wrong answers.

Comparing every laptop's hash with that of its head would make the judge build hundreds of old trees, and would not show that the head
was recent enough. Instead each laptop is asked for one row of every backlog, which shows what it holds, and hashes are sampled. That
costs CPU during the run, so only an eighth of the cores do it. It can't wait until the end: a finished laptop's disk is needed. Even
so the baseline's storm took some 30 GB in six minutes.

What it doesn't see: a row that no backlog touches and that is outside the sample of 200 keys a table, unless the row count changes;
and NULL turned into an empty string.

## Peak memory

Linux starts a child's `ru_maxrss` at its parent's peak, and the tool's own process holds the plan of 1,200 backlogs. Small laptops would
all report the tool's size. The acceptance harness shows the effect: eleven steps of its one-cell run report the very same
24,371,200 bytes. So `ru_maxrss` is believed only when it is above the tool's own peak. Otherwise the child's `VmHWM` is polled, every 2 ms
at first and every 100 ms later, which can miss growth in a process's last moments.
