# The baseline

The tag `baseline` is commit `a03857b560df4e539ca4019583a18608e5331379`. It ships whole chunks, and its `sync` is pull, merge and
push with backoff. Later work is measured against it:

    git worktree add ../baseline baseline && go build -C ../baseline -o "$PWD/old" ./cmd/tabletrail
    go run ./cmd/fleet RUN --scale 1 --work ../work --program ./old

Everything here is at scale 1, on one 32-core Xeon with 125 GB of memory that other work shared (a load of 13 to 100). Storm, morning
and one cell ran side by side, since their links decide their times. Every answer in every run was right.

## Storm: 54 of 300 saved in six minutes

One seed. The deadline was ten minutes, but **the run was cut short after six**, when it had taken some 30 GB of disk and no more
could be spared. Each waiting laptop stores everything that lands, so the disk fills with the product of those saved and those waiting.

| | |
| --- | --- |
| saved | 54 (53 landed, 1 in review); p50 and p99 were never reached |
| saved within 10, 60, 120 and 300 s of their own start | 2, 17, 25, 49 |
| swaps | 54 won of 1,605 |
| one laptop sent, p50 / max | 5.0 / 9.0 MB |
| one laptop received, p50 / max | 44 / 50 MB |
| requests, p50 / max | 98 / 131 |
| CPU, p50 / max | 4.8 / 12.9 s |
| peak memory, p50 / max | 165 / 247 MB |
| the bucket | grew from 0.37 to 1.81 GB for 54 backlogs |

The rate was steady at about eight laptops a minute, and the machine's cores were half idle. A winner must fetch the last winner's
megabyte, merge, and send its own megabyte or more at 2 Mbit/s, and everyone who started meanwhile loses. At that rate ten minutes
would save about 85, and the whole storm would take over half an hour; neither figure was measured. The earlier design research has
Dolt saving 11 in ten minutes.

## One cell

Five seeds, no faults; medians, with the longest time in brackets.

| laptop | up to date | sent | received | requests | CPU | memory |
| --- | --- | --- | --- | --- | --- | --- |
| first | 1.14 s (1.17) | 14.1 KB | 3.1 KB | 4 | 0.05 s | 33 MB |
| second, which merges | 1.34 s (1.40) | 15.7 KB | 13.1 KB | 5 | 0.05 s | 40 MB |

Whole chunks already meet the goals for time and requests here. They miss the 20 KB: the path from leaf to root crosses the link twice.

## Morning, 400 syncs behind

The run calls for 1,000. Playing 400 earlier syncs took over four minutes and the sync itself as long again, so 400 is what fitted in
ten minutes. One seed.

| saved and up to date | sent | received | requests | CPU | memory |
| --- | --- | --- | --- | --- | --- |
| 269 s | 1.3 MB | 328 MB | 420 | 29.6 s | 148 MB |

That is the link's full 10 Mbit/s, at 0.82 MB for each earlier sync. In proportion, 1,000 would take about 670 s and 820 MB. The work
is not safe until the very end, since it can't be pushed before it is merged.

## First day

One run, on loopback, with the files in key order (1.68 GB of CSV).

| step | time | CPU | peak memory | on the link | requests | folder |
| --- | --- | --- | --- | --- | --- | --- |
| import | 12.4 s | 89 s | 1.22 GB | | | 985 MB |
| commit | 0.1 s | 0.45 s | 79 MB | | | 990 MB |
| push | 8.6 s | 27 s | 345 MB | 369 MB | 101 | |
| clone | 5.1 s | 27 s | 1.0 GB | 369 MB | 91 | 989 MB |

## A second opinion

The acceptance harness, which has its own generator, link and oracle and runs on MinIO, judged the same build correct three times.

| run | result |
| --- | --- |
| first day, scale 1, loopback | import and commit 25 s, push 15 s, clone 19 s at a load of 47; 371 MB in the bucket |
| one cell, scale 1 | the merging sync took 1.36 s and 5 requests, sent 16.6 KB and received 15.2 KB |
| storm of 30, scale 0.01, 2% faults | all 30 saved, 2 of them for review; saved p50 16 s, max 268 s; 30 of 106 swaps won |
