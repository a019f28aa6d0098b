# Joining the log while the storm is on

## Problem

Each laptop of a storm needs the packs of all before it, and read them one by one. The host's reads so grew with the square of the storm: 235 for each of 300 laptops, and 737 for each of 1,200.
[Joined files](joined-files.md) existed, but a lander claimed its stretch only when it left, which is when the storm is over.

## Who joins

| option | why not, or why |
| --- | --- |
| the lander, which has every pack | At 20 arrivals a second the files would take a third of its uplink, which the swaps need |
| whoever likes | Several do the same stretch, or nobody does |
| **a laptop that the lander names in a record** | chosen. It costs 12 bytes, and no swap |

The lander names the last laptop whose work it has just merged, as the least likely to have been closed. A job that is never done leaves a hole, which the next laptop with a job fills.

We first gave out half-sized jobs in a thin storm, every 3 s. A morning's history is made of such storms, so a laptop that was 1,000 behind then read 66 files, and made 112 requests where it had made 50. Jobs are now always full.

## When to wait for the file

A job's file is there 2 to 3.6 s after its first record. Reading the packs instead takes under a second. These are p99s for up to date in the simulation, with 200 laptops in 10 s, and requests for each laptop.

| a laptop waits | no cap | 900 reads a second |
| --- | --- | --- |
| always, for a job that is under way | 5.6 s; 64 | 7.8 to 8.6 s; 70 |
| always, and also for the next job | 8.1 s; 51 | 7.6 to 7.9 s; 60 |
| only once it has been throttled itself | 4.3 s; 74 | 10.0 to 11.3 s; 74 |
| **once it or the lander has been, for all records younger than 4 s** | as above | 6.2 to 7.1 s; 46 |

Always waiting had a worse fault, which these runs don't show. If most laptops are closed a second after `saved`, no job is done, and those that stay took 9 s in place of 3.

The last rule is also the simplest, since it asks only how old a record is. The lander hears of throttling first, because it makes the most requests, and one byte in the manifest passes that on.

A laptop that is far behind has 4 s of older files to fetch, so we had it leave the log's end for later and look again. In real storms that second look cost 1.0 to 1.5 s, with the link idle, and spared few requests:
up to date was 0.7 s later than at e862b83. It now does so only if more than 32 packs are not joined yet.

[docs/benchmarks.md](../docs/benchmarks.md#sync) has the figures with real processes.
