# Reads under the bucket's cap

## Problem

S3 takes 5,500 reads a second, which is 33 for each of 10,000 laptops in a minute. A sync made more, and beyond the cap the storm collapses: refused requests are repeated, and count too.
With real laptops, a sixth of [the national storm](national-storm.md) made 79 reads for each, and half of all requests were throttled.

Figures below are from the simulation, which counts exactly. It has no marker, so a real sync makes one read more. The **mix** is five regions of 27, 44, 62, 87 and 142 laptops, which stand for the fifths of all laptops, with seeds 1 to 3:

    lab simulate storm -- -laptops 62 -behind 155 -window 60s -lids 0.5 -spread

## Where they went

These are means over all laptops, of which half close on `saved`. Each change acts on its own row, so a row is about what that change gains alone.

| reads | before | after | change |
| --- | --- | --- | --- |
| single packs | 13.0 | 5.1 | Jobs that nobody took are done, which gave 6.6 with files of 16. A slow log is joined after 12. |
| listings of the inbox | 9.6 | 6.2 | With under two tickets a second, the lander lists half as often. |
| index files | 5.2 | 3.1 | A laptop's base was looked up twice at once, which was 0.7. The log's end is shorter. |
| the manifest | 4.8 | 5.1 | A candidate reads it beside its swap. |
| joined files | 2.1 | 4.4 | They are smaller. |
| listings of those | 2.1 | 1.8 | One prefix covers 512 records. |
| the oldest file | 1.0 | 1.0 | |
| **all** | **37.9** | **27.1** | |

The rows of "after" come from two runs, so they don't quite add up.

| in the mix | saved: p50, p99 | merged: p99 | up to date: p50, p99 |
| --- | --- | --- | --- |
| before | 1.07, 2.33 | 4.8 | 2.93, 5.2 |
| after | 1.07, 2.00 | 5.1 | 2.83, 5.4 |
| after, but listing as often as before, with 30.3 reads | 1.07, 1.89 | 4.7 | 2.81, 5.0 |

A p99 of the mix moves by 0.15 s with any change at all. The target of 1.8 s is **not met** here. One laptop in about a dozen has never seen a pack, and so looks for the oldest file a round trip late, which a real survey's would not.

**Half of the jobs were never done.** In a thin storm a record has one verdict, and only its laptop heard of the job. If that had closed, the hole waited for the next laptop with a job, 32 packs later. Now whoever reads a job's packs one by one pledges for it. It has them in memory, and its listing has shown the pledges, so that costs no read.

**Short files need time between them.** At 50 arrivals a second, files of 12 would be due before the last had gone up. So a short end is joined only 6 s after the last claim. With 3 s, a storm of five a second read 21 joined files in place of 11.

## Saving comes first

A laptop that has heard of throttling, itself or by the lander's flag, starts no download until it is saved. Its reads of the log are then spaced like its downloads.
These are seeds 1 and 2 of `-laptops 150 -window 30s -behind 125 -lids 0.5 -reads-per-second 110`, which allows 22 reads a laptop within the window. The gain is that of all changes together.

| | reads | saved: p50, p99 | up to date: p50, p99 |
| --- | --- | --- | --- |
| before | 61.7 | 2.05, 5.71 | 17.1, 41.6 |
| after | 26.6 | 1.43, 2.26 | 4.4, 8.5 |

## What it cost full copies

These are seeds 1 and 2 of `-laptops 150 -window 30s -behind 700`.

| | reads | saved: p50, p99 | up to date: p50, p99 |
| --- | --- | --- | --- |
| before | 66.1 | 1.25, 1.87 | 5.96, 10.5 |
| with the changes above | 65.3 | 1.25, 1.83 | **6.36**, 10.4 |
| and two wide files on their way | 62.8 | 1.25, 1.63 | 5.94, 10.4 |

With real laptops the medians did not move. In seeds 901 to 903 of `lab fleet storm --scale 0.02 --cores 2 --behind 500 --writers 8 --deadline 60s`, 369b9d0b was saved in 1.34 to 1.36 s and up to date in 4.87 to 5.05, with 49 or 50 requests. For 497f27c6 those were 1.34 to 1.37, 4.88 to 5.12, and 46 or 47.
The p99s of `saved` were 3.84, 4.25 and 2.16 s before, and 3.46, 3.55 and 1.98 after. They say little, since that deadline stopped a laptop in every run, which was probably the lander.

Two whole wide files took so long that the budget of bytes shrank to one, and the link then idled for a round trip after each. Slightly smaller files made that more frequent. Such a file may now take half as long again.

| also tried, from the middle row | saved: p50, p99 | up to date: p50 |
| --- | --- | --- |
| no download before `saved` | 1.25, 1.62 | 6.84 |
| catching up starts before the ticket is posted, with two downloads | 1.43, 1.80 | 6.26 |
| two downloads for a waiter, and four for a lander | 1.25, 1.81 | 6.38 |

## The slowest saves of a thin storm

With under one arrival a second there is often no lander, or one that was closed on `saved`. Laptops then race, and a loser read the manifest, counted the tickets, and found its connections taken by the reading of all recent places. Three changes each spare it a round trip or two:

- It reads the manifest beside its swap.
- A lander that has made only one swap, 1.5 s ago, counts as none.
- The first three unknown bases are looked up singly on open connections, and all recent places on others.

We also let a waiter [swap its own entry in, and leave the lander as it is](reads-under-the-cap-own-swap.patch). By arithmetic that should give a p99 of 1.6 s. These are the regions of 27, 44 and 87, with five seeds.

| a waiter swaps for itself | reads | saved: p99 | merged: p50 |
| --- | --- | --- | --- |
| never | 27.1 | 1.86 | 1.62 |
| after its second poll, if nothing has been queued meanwhile | 27.2 | 1.96 | 1.62 |
| at once, and the lander lists half as often again | 25.4 | 1.90 | 1.89 |
| after its first poll, whatever has been queued, with those listings | 25.2 | 2.05 | 2.06 |

It was not taken. Its swaps defeat the lander's, and the slowest saves are those that meet a rival and a failed request in turn.

Delaying a waiter's first poll by 90 ms spared 0.3 reads. It would slow every save beside an office machine, so it was not taken either.

## What is left

"Half as often" counts round trips, so a lander on an office's link still lists 25 times a second. In one real storm the exchange so made 21,000 listings. A floor of 0.2 s for a thin inbox has not been tried.

## What went wrong

- The read beside a swap was waited for after the uploads had been confirmed. `TestALaptopMaySleepAcrossARestoreAtAnyRequest` let the laptop sleep there, and it said `saved` of work that was gone. That wait now comes first.
- A lander that offered a job forgot the holes that it had met, since any later claim ended them. Short jobs made that common.
