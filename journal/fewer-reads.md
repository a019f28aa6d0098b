# Fewer requests for each laptop

## Problem

S3 starts to throttle at 5,500 reads a second. A laptop that stays in the great storm was thought to make about 124 requests, and the target was 80.
But the simulation gave only a mean over all laptops, and nine in ten close after 7 requests. Counted by themselves, those that stayed made about 580.
A watcher's commit of one row took about 40, and the target was 12.

Figures are from `lab simulate storm`, with S3's limits, and each is one seed. Waits are in seconds, as p50 / p99.

## The storm

These runs have `-laptops 1000 -window 20s -lids 0.9 -behind 1000 -office`, and seed 1. Each row adds to the one above.

| | requests | of them, single packs | MB | saved | merged | up to date |
| --- | --- | --- | --- | --- | --- | --- |
| before | 582 | 493 | 9.83 | 0.88 / 1.62 | 1.25 / 2.29 | 11.7 / 24.6 |
| the first to pledge does a job | 108 | 36 | 9.41 | 0.88 / 1.67 | 1.25 / 2.49 | 11.1 / 21.9 |
| a laptop reads only as far as its verdict | 90 | 30 | 8.77 | 0.88 / 1.88 | 1.26 / 3.47 | 9.5 / 21.6 |
| the last three changes below | 82 | 32 | 8.59 | 0.88 / 1.82 | 1.26 / 4.27 | 9.7 / 11.7 |

The least is about 50. Saving takes 7, finding the files 8, and reading them 22. Somebody must also read each pack once to join it, which is 10 for each laptop that stays.

- **Pledges.** The lander [named a laptop for each job](storm-jobs.md), so nine jobs in ten went to one that was closed. It can't know who has stayed, but those laptops do.
  Volunteering to the lander would take more polls, and drawing lots needs the share that stay. Creating a file that only one can create takes one request. Only that was built.
- **The verdict.** A laptop that was far behind went on to the newest record, whose packs nobody can have joined yet. It needs only what was merged by its own verdict, which by then is seconds old.
- **Wide files in one request,** once no poll has to pass them. By itself that took 8.4 reads of joined files to 6.6, at 300 behind.
- **Wide files made from the small ones,** in place of a hundred packs. A joiner also keeps the file that it has made. This was not measured by itself.
  A forged small file now spoils the wide one too, which still costs only time.
- **A laptop that has its verdict goes on following,** though the lander has left. It used to get ready to merge. The simulation charges only a lander for building tables, so most of the last gain in the p99 is not real.

We first let the lander pledge too. Its uplink was then busy, and with 600 laptops and no office machine the p99 for merged went from 6.5 to 9.9 s.

### Before and after

Laptops come at 50 a second, each 1,000 behind, and nine in ten close. Each cell has one figure for each seed, and the waits are p99s.

| | requests | MB | saved | merged | up to date |
| --- | --- | --- | --- | --- | --- |
| 1,000 with an office machine, before | 582, 560, 611 | 9.8, 9.1, 9.7 | 1.62, 1.69, 1.45 | 2.3, 2.8, 2.5 | 24.6, 22.7, 24.6 |
| after | 82, 71, 70 | 8.6, 8.2, 8.6 | 1.82, 1.76, 1.64 | 4.3, 2.6, 2.9 | 11.7, 12.2, 11.8 |
| 3,000 with one, after | 90 | 13.9 | 1.75 | 2.5 | 20.7 |
| 1,000 without one, before | 667, 595 | 9.3, 8.9 | 1.74, 1.89 | 15.0, 15.3 | 15.8, 16.1 |
| after | 547, 428 | 9.3, 8.8 | 1.81, 1.71 | 17.2, 14.7 | 18.2, 15.9 |

With an office machine the p99 for saved is higher on all three seeds, and we don't know why. The medians are equal, and four seeds of 600 laptops showed no such shift. Other changes also lie between the two builds.

Among 3,000, 50 of the 90 requests are for joined files, so wider files are the next step there. They were not built, and [real laptops](great-storm.md) make 84 to 96, so the target is **not met**. Larger requests also [have a price](#why-it-is-up-to-date-later).

**Without an office machine the target is far off.** Nothing is merged for 12 s, so laptops have caught up by then, and follow the merges pack by pack. A job's file comes about 3 s too late for them, and waiting for it would delay them as long.
Their links are idle while they wait. The cure would be a file of the packs that are still queued, or a lander that starts to merge sooner. That file was not built.

## A plain storm with real laptops

We ran bfd3855b and 6738f0e1 in turn on a quiet AMD EPYC with 32 cores. The later build served the bucket for both, through `--host-program`. Many other changes lie between the two, so this times none by itself.

The command was `lab fleet storm --scale 0.02 --laptops 100 --window 20s --behind 500 --writers 8 --cores 2 --seed N`. Each cell has seeds 611, 612 and 613, and all six runs were judged correct.

| for a laptop | bfd3855b | 6738f0e1 |
| --- | --- | --- |
| saved, p99 | 1.73, 1.84, 1.69 s | 1.72, 1.82, 1.75 s |
| merged, p99 | 4.96, 4.58, 4.99 s | 4.55, 4.75, 4.74 s |
| up to date, median | 4.11, 4.16, 4.17 s | 4.33, 4.43, 4.40 s |
| up to date, p99 | 5.45, 5.16, 5.53 s | 5.59, 5.39, 5.72 s |
| requests, median | 54, 52, 56 | 44, 48, 46 |
| requests, p99 | 195, 205, 196 | 103, 103, 101 |
| sent, median | 33.5, 31.9, 33.6 KB | 28.0, 29.7, 28.2 KB |
| received, median | 2.26, 2.27, 2.26 MB | 2.23, 2.24, 2.24 MB |
| CPU, median | 1.92, 2.25, 2.10 s | 2.04, 2.18, 2.06 s |
| peak memory, median | 122, 125, 126 MB | 131, 131, 131 MB |
| written, median | 62.5, 62.5, 62.5 MB | 73.8, 71.1, 73.9 MB |

The host gets a sixth fewer requests. But on every seed a laptop is up to date about 0.2 s **later**, and writes 14 to 18% more. We have not traced the writes.

### Why it is up to date later

The simulation has the same loss, so we bisected there, with `-laptops 100 -window 20s -behind 500`. These are the medians of seeds 1 to 3.

| build | its last change | up to date |
| --- | --- | --- |
| bfd3855b | | 4.43, 4.34, 4.38 s |
| 36d7af6e | pledges | 4.38, 4.37, 4.40 s |
| 85141b99 | reading only as far as the verdict, which was our guess | 4.37, 4.44, 4.50 s |
| 1d5c1595 | **a wide file in one request** | 4.74, 4.69, 4.72 s |
| 6738f0e1 | | 4.65, 4.64, 4.78 s |

One wide file takes nearly all of the bytes that may be on their way, so the link probably idles between two of them.

[Reading them in pieces again](fewer-reads-wide-in-pieces.patch) was quicker on each of seeds 1 to 6. The median went from 4.78 to 4.61 s on average, and the requests from 59 to 64. The p99 fell on four seeds, and rose on two.
It is not taken, since requests miss their target too, and it has not been timed with real laptops or in a great storm. More room for whole files might give both, and was not tried.

## Watchers

These runs have `-laptops 50 -every 60s -window 300s`, and seed 1.

| | requests | kB | saved | merged | up to date |
| --- | --- | --- | --- | --- | --- |
| before | 41.3 | 70 | 1.04 / 2.10 | 1.41 / 3.25 | 1.87 / 3.50 |
| **a record copies a tiny pack** | 27.9 | 68 | 1.04 / 1.79 | 1.32 / 2.78 | 1.42 / 3.01 |
| in its place, a watcher catches up first and lands in one swap | 27.2 | 53 | 1.66 / 3.27 | 1.76 / 4.01 | 2.33 / 4.31 |

With 50 real watchers, copying took a commit from 35 requests to 25.

What is left is 11 listings, 7 index files, 5 manifests, 2 swaps, an upload and a pack or two. Only a sync with no ticket and no lander could reach 12, which is why we tried [the last row](fewer-reads-one-swap.patch).
But at nearly one sync a second, half of them met a lander or lost their swap.

Listing half as often spared 6 more requests, and made saving 0.03 s slower on average, so it was not taken. A lander that leaves sooner spared none.
