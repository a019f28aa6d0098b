# Saving on poor links

## The problem

Twelve laptops on links of 100 kbit/s and 840 ms were saved in 12 s at the median, and the slowest in 22. The target is 15.

One laptop alone needs five round trips: two to connect, and one each for the manifest, the pack and the swap. That is 4.2 s, and the bytes add 1 s. A real one took 5.3 s.
A drop at the worst moment has it wait 2 s and do all of that again, which makes 12.6 s. So the target leaves room for one drop or for a few lost swaps, and hardly for both.

The traces showed where the rest went. No laptop on such a link leads, and none posted a ticket or listed the inbox until it had lost a swap. Its second swap left before that listing was back.
So each swap saved one laptop, and every other one lost 2 to 3 s on it.

## What was tried

    lab simulate storm -link poor -laptops 12 -behind 30 -window 60s -first SEED

Each row pools seeds 1 to 20, in virtual time, with 2% of requests failing and no drops. Cells are the median and the p99 of the seconds until `saved`. A p99 rests on three laptops, and moves by about a second between runs.

| | all start within 60 s | within 5 s |
| --- | --- | --- |
| before | 8.5, 20.9 | 12.9, 17.9 |
| A alone: the pack is posted as its own ticket | 8.5, 20.0 | 13.3, 19.2 |
| B alone: the manifest is read beside each swap | 7.4, 14.9 | 12.0, 17.1 |
| C alone: a laptop that has met rivals leads after all | 7.7, 15.2 | 12.0, 16.8 |
| A, and one listing at a time | 8.4, 19.7 | 10.9, 16.2 |
| that, and a loser waits for its listing | 9.6, 18.7 | 11.6, 15.2 |
| A, and the listings begin before the upload | 9.4, 16.8 | 10.9, 16.0 |
| A, and they begin so, one at a time | 9.2, 14.9 | 10.7, 14.4 |
| D: that, on a connection of their own | 8.5, 16.2 | 9.8, 13.6 |
| D and C | 7.5, 15.3 | 9.5, 15.4 |
| D and B | 7.4, 12.6 | 9.9, 14.2 |
| D, B and C | 7.3, 13.1 | 9.0, 12.7 |
| **D and B, and a loser waits for its listing** | **7.7, 12.4** | **9.2, 11.5** |

C did no better than the last row, and a slow lander would hold up any laptop on a good link that came later. It was one condition in `candidatesSwap`.

| other runs, pooled likewise | before | after |
| --- | --- | --- |
| with `-drop-every 30s` | 8.6, 20.7; 24 of 240 over 15 s | 7.7, 18.1; 10 over |
| the same, within 5 s | 14.1, 56.7; 111 over | 9.3, 17.0; 9 over |
| 60 laptops on EDGE, five seeds | 10.8, 19.2 | 7.5, 12.3 |
| one laptop alone, ten seeds: the median | 5.8, and 19 requests | 6.0, and 22 |
| 60 laptops on field links within 12 s, ten seeds | 1.07, 1.45 | 1.07, 1.45 |

These runs of `lab fleet bad-links --scale 0.001 --deadline 45s` are at real speed. Both builds ran side by side on a busy machine, against one build of the host. Cells are the median and the slowest.

| | before | after |
| --- | --- | --- |
| seeds 1 to 5, pooled | 8.8, 27.5; 1 of 60 over 15 s | 7.3, 18.8; **4 over** |
| `--window 5s --gc 0`, one run | 15.1, 25.7 | 8.7, 14.2 |
| `--drop-every 0 --gc 0`, one run | 8.4, 14.0 | 6.5, 8.1 |

So the target is not always met, and the first row has more misses than it had. Each of those four met a drop and lost a swap too. A cleanup runs in a loop there, and its swaps carry no tickets.
Two further changes made no difference in the simulation, and were left out: polling during the wait for the listing, and renewing the ticket on the listings' connection. With both, 20 of 480 laptops were over 15 s, against 19.

## Wrong guesses

- **That tickets were all that was missing.** Alone they gained nothing. The winner began first, so its rivals' tickets arrive after it has listed. Only losers and latecomers can carry anybody.
- **That an early listing is free, since the downlink idles during the upload.** It took one of the two open connections, and the pack waited a round trip.
- **That the simulation had the cost of a lost swap right.** A real one took a round trip more. On an S3 host that it doesn't know, the client checks a refusal, in case the host wants its ETags bare.
  The stand-in host was on the client's list, beside Amazon, MinIO and R2, but never sent its name. It does now. Other hosts still pay that round trip.

## Which syncs still catch up before they save

A side branch now goes to a carrier first, unless it needs a merge there. The others fell to an argument, and were not built.

| sync | why it waits |
| --- | --- |
| A side branch, at the home | Its own laptop checks its names against the members on `main`. With an old `main`, a revoked laptop's work would pass, and nobody checks it later |
| One that carries a crew's work | Each carried sync builds on the last, and a pack may not leave out what is only queued. Queueing them together would send the week again with each. Which go at all depends on what `main` has |
| The first with a host | Only the host's commits show that it is this survey's, and what it lacks |

Parking the work on a hidden ref would need no download in the first two. But no lander would merge it, so it would not be what `saved` promises.

## The files that went up whole

| file | at most | now |
| --- | --- | --- |
| An index file of records | 16 MB | In slices, like a pack |
| An index file with a roll of ids | about 1 MB | The roll ends at what the link carries in about 3 s. Slices would add two round trips to the save of everybody who looks there. An older place is found one level down |
| A shipment's list | 145 kB | A shipment takes no more files than fit those seconds, which is about 1,600 on a poor link |
| A joined file | 900 kB | Nothing needs one. A laptop with a long round trip never joined. One whose link only seemed wide now gives up after 9 s, and leaves the hole to others |

[A link that falls silent](silent-links.md) has how a first list or roll is sized, and later figures for the wait.
