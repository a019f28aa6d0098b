# Where a catch-up waits

## Problem

At 065db4e a laptop of the storm was up to date after 10 s, where the link needs 4.3. We logged every request of a morning with its start and end, and read the slowest laptops' traces in the simulation.
The figures of mornings are from a busy 32-core machine, and those of storms are p99s from `lab simulate storm`. [docs/benchmarks.md](../docs/benchmarks.md#sync) has those of real storms.

## What stood between the download's end and `up to date`

- **The index of history** was brought up to date before the tables were built, which took 0.5 s. The two now run side by side, unless the laptop is months behind.
- **The second build waited for a second fetch.** A laptop of a storm first fetches what was there when it began, and then up to its own verdict. It now builds the first part meanwhile.
- **The log's last packs** were asked for after all joined files, on connections that had yet to open. They now start 768 KB earlier.

We first built at the end of any download of over 256 KB. In `long-absence`, where one backlog has 140 KB, that made pass after pass: 123 MB written in place of 78, and half as much CPU again.
It now does so only if what is known to follow is under an eighth of that. The same run showed laptops that downloaded 5.6 MB in place of 3.3, since a job of large packs ran beside their own catch-up. Such a job now waits.

These changes have a price. In the storm a laptop's memory peaks 16 MB above that of e862b83, and it writes 20 MB more. At 065db4e those were level, and 4 MB more.

## A lander that did not hear

The driver looked at its background tasks only when it had no event in hand. A busy lander always has one, from its last swap. So it could go for 24 swaps without hearing that it had caught up, and did not merge.
One trace had 42 swaps on end, since a lost answer had restarted the count. Others then offered to take over, which hid the fault in every test.

| | before | with this and the other changes to the protocol on this page |
| --- | --- | --- |
| `burst`: merged; up to date, two seeds | 8.0 to 8.3; 12.4 to 12.6 s | 6.6 to 6.7; 9.0 to 9.2 s |

## Capped reads

The slowest laptops were the last of the storm. They waited 4 s for a job that never came, since the log had stopped short of a full one. A laptop now stops waiting when the manifest has not changed.
With that, and the lander above, up to date went from 6.4 to 7.2 s down to 5.6 to 6.0. Waiting with a listing alone, where we had expected 0.6 s, gave 0.1.

On a host that takes only 270 reads a second, downloads took three quarters of them, and a poll that was refused five times backed off for seconds. These are means of ten seeds, for 60 laptops in 3 s.

| | saved | up to date |
| --- | --- | --- |
| as it was | 3.5 s | 9.3 s |
| a laptop spaces its downloads as soon as the lander says that it is throttled | 3.5 s | 9.4 s |
| **a refused poll is sent again within 0.1 s** | 2.9 s | 9.9 s |

The second row was dropped. The third had it too, and takes a little from downloads to give to saving.

Clones of an old survey gave up under throttling. Each download had a minute of its own, which it spent waiting behind 47 others that the same laptop was spacing out. With four requests in five refused, 94 of 240 downloads failed in a test.
They now go in order, and the success of any gives all another minute.

## A sleep is no latency

The outside check found a clone that hung for three minutes on one silent request, after it had been paused. Answers that come during a pause seem to take all of it, and every time limit follows from such times.
In a test, a sleep of an hour let a later listing stall for eight. A time now counts as at most 5 s.

## A spare connection

When every lid closes on `saved`, each laptop may have to poll, list and swap at once. It had two connections, so the swap often waited 0.3 s for a third. A sync now opens one at its start, by reading one byte of the manifest.

| four seeds | every lid: saved | storm: saved |
| --- | --- | --- |
| two connections | 2.24 to 2.57 s | 1.71 to 1.77 s |
| three | 2.02 to 2.09 s | 1.63 to 1.76 s |

The simulation overstates this. There a request that has begun to open a connection waits for it, while Go's client takes whichever is free first.
With real processes, which were also 1,000 syncs behind, the storm's p99 fell, but every lid stayed at 2.5 s.

## The processor

A morning made 1.4 GB of garbage, and a sync collects eagerly to stay small. A third of it was the old leaves, each unpacked into fresh memory and read once. A rewrite now unpacks them all into one buffer.
Small sorts pass their buffers on, and a large rewrite no longer decodes thousands of new inner nodes for a cache that can't hold them.

| two runs each, in turn | CPU | memory |
| --- | --- | --- |
| before | 8.3, 8.7 s | 124, 125 MB |
| **after** | 6.9, 7.5 s | 119, 125 MB |
| after, and the heap may grow by 60% in place of 35% | 6.5, 7.1 s | 143, 145 MB |

What is left is spread as thinly as [before](layered-tables.md#where-the-time-goes). Two things that we did not try would each save about 6%: sorting the edits once for both rows and indexes, and mapping the packs' indexes.
Keeping fewer bytes on their way, so that the pass ahead starts with more, made no difference that we could see.
