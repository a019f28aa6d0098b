# A link that falls silent

## The problem

Here a silence kills every connection for good, and any that is opened while it lasts. Nothing tells the laptop so.

- With a second of silence in every five, 9 MB at 8 Mbit/s took 123 to 261 s. A part needed 3 s of the 4 that the link held, and a lost one was awaited for 9.
- With 2 s in every 32, at 100 kbit/s and 840 ms, 800 kB cost 1.8 to 2.1 times the steady bytes. The earlier tables missed that, since their proxy breaks a silent request after 2 s, and takes no time to connect.
- On that link a small backlog could take over 20 s to be saved.

## Uploads

| option | why not, or why |
| --- | --- |
| Ask the system how much TCP has had acknowledged | Each system has its own call, and a proxy on the way acknowledges what it then loses |
| Always risk less than 3 s | Every steady link would write more slices, and each reader pays for those |
| Leave a late part running, and probe beside it | The next parts would again be too long for the link |
| **After a part is given up, risk an eighth of the time for which the link has held since** | Chosen. That is at least two thirds of a second or three round trips, and 3 s again after 24 |

Only the last was built. A slow link is safe from it, since its parts shrink to 16 KiB, and the gauge never gives those up. The first drop of a command still costs 9 s.

The second fault had another cause. Behind a proxy that accepts at once, the first answers seem to take three round trips, and an upload makes no small request that would correct that. So it had 7 s at stake, and waited 20.
Until a read has used an open connection, the round trip now counts as at most a third of the quickest answer on a new one.

These are uploads at real speed through `internal/host/link`, on a busy machine. Those of 9 MB also had an eighth of their requests fail.

| | before | the first change | both |
| --- | --- | --- | --- |
| 9 MB, steady | 15 s | 12 s | 14 s |
| 9 MB, silent every 5 s, four runs | 123 to 261 s | 31 to 55 s | 31 to 50 s |
| 9 MB, reset every 5 s, four runs | 22 to 36 s | 17 to 30 s | not run |
| 800 kB at 100 kbit/s, silent every 32 s, three runs | 1.42 to 1.68 MB | 1.31 to 1.48 MB | 0.90 to 0.96 MB |
| 800 kB on steady EDGE | 0.81 MB, 39 s | 0.81 MB, 40 s | 0.81 MB, 40 s |
| 300 kB at a steady 40 kbit/s | 0.31 MB, 70 s | not run | 0.31 MB, 70 s |
| 3 MB with a round trip of 3.2 s | 61 s | not run | 60 s |

In the rows of 800 kB, the middle column has the next section's changes too.

## The wait for `saved`

A hedge that left during the silence was followed only after 11 s, and an answer that stopped half way was awaited as long. Five small changes went in together, and their gains were not measured apart. The first three need a round trip over 600 ms.

- A small request is hedged a round trip after it is due, and up to five times. When several are silent, the next hedges don't wait for the last to connect.
- For 5 s after a failure, the backoff is at most 0.1 s.
- The upload waits up to 0.3 s for the second read of the manifest, so that it finds that connection free. This gains only behind a proxy, since Go otherwise hands a freed connection to whoever is still dialling.
- A stopped answer is judged by the round trip as it is now reckoned.
- The first read of a small manifest starts again after a cut, since the file has usually changed.

`lab fleet bad-links --scale 0.001 --deadline 45s --seed N` gave these, at real speed. Each row has 240 laptops.

| | seeds | median | slowest | over 15 s |
| --- | --- | --- | --- | --- |
| before | 101 to 120 | 7.0 s | 17.1 s | 6 |
| 8570291b | 101 to 120 | 7.0 s | 17.4 s | 3 |
| 7cb5e735 | 201 to 220 | 6.8 s | **17.7 s** | **2** |

So 15 s holds at the p99, and not for every laptop. Counts so small don't prove a gain. The clearer evidence is in seeds 1 to 5, from which I worked: two laptops took 22.0 and 23.6 s, and afterwards none took 15.
In virtual time, four reads that meet a silence of 7 s end after 14 s in place of 33. One of 29 s costs 55 in place of 33, and a far link that stays silent is given up after 162 s in place of 128.
The simulated storm with drops showed no gain from a first version of these changes: 21 of 60 seeds had a laptop over 15 s, against about 25.

What is left is arithmetic. A save takes 5.5 s, each lost swap adds 1.2 s, and a kill just before the end makes the laptop do it all again. Nothing bounds the lost swaps while no laptop leads.

## The table of bytes, at 7cb5e735

Cells are times the steady link's bytes, both ways. The last column has three runs through `internal/host/link`, where the clone is of 800 kB. The others are single runs through the earlier proxy.

| | steady | resets | silence for 2 s | kills | silence for good |
| --- | --- | --- | --- | --- | --- |
| a sync of 800 kB | 0.86 MB, 74 s | 1.08 | 1.05 | 1.03 | 1.07 to 1.16 |
| a sync of 12 MB, on a field link | 12.09 MB, 50 s | 1.05 | 1.16 | 1.00 | 1.08 to 1.13 |
| a clone of 1.6 MB | 1.68 MB, 132 s | 1.11 | 1.01 | 1.05 | 1.00 to 1.02 |
| catching up on 1.6 MB | 1.70 MB, 136 s | 1.10 | 1.00 | 1.08 | not run |

The shorter backoff raised the downloads under resets from 1.04, since each refused attempt is counted as 700 bytes. A new carrier of 50 MB cost 0.009 MB.
The simulated storm of 100 laptops, each 30 behind, is as before. Over 20 seeds the mean p99 is 1.47 s until saved, and 3.11 s until up to date.

## Lists and rolls

These are never cut, and were sized by the guess from the round trip. They now get 48 KiB, which is 4 s at 100 kbit/s, until a part's own speed has shown more.
That is about 1,300 photos or 4,900 records. An older place is found one level down, and that cost was not timed.

## What it doesn't do

- A pack still starts from the guess. On a steady link of 100 kbit/s and 20 ms, its first parts are given up, and 800 kB cost 1.2 MB.
- A list that was planned on a wide link keeps its size if it must go on a narrow one.
- Three kinds of sync still catch up before they save, for the reasons in [Saving on poor links](poor-links.md).
