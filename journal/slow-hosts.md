# A storm on a host that is slow, or throttles

## Problem

At e862b83 a storm was saved in 1.8 s, but only on a host that listed at once and took any number of requests. We gave the stand-in host, the fleet and the simulation
a delay for listings and S3's caps, and got these p99s for saved, in seconds, with real processes:

| | e862b83 | fb225f0 |
| --- | --- | --- |
| each listing takes 1.5 s more | 73, 70, 16 | 3.4, 3.4, 3.6 |
| 900 reads a second | 18, 19, 21 | 2.0, 2.1, 2.1 |

The first was the old livelock. A lander left after 0.4 s of an empty inbox, and its first listing had not come back by then. So each laptop landed only itself, and all of them raced.
In the second, downloads took the host's whole allowance, and polls failed.

All figures below are from `lab simulate storm`, unless they say otherwise.

## Listings

- **A lander stays until a listing has ended,** and then as much longer as one takes. It swaps with nothing meanwhile, since a silent lander is replaced. That alone took 64 to 76 s down to 2.6.
- **Listings have a time limit of their own.** They shared that of reads, so a listing of 2 s was abandoned as stalled and never ended at all. With listings of 5 s the p99 is now 6.6.
- **We first used the mean time of listings.** A laptop's own downloads slow its listings, so one that was alone stayed as the lander for 1.8 s in place of 1.5, and listed 20 times. It now uses the quickest.
- **The inbox turns to a new folder every 256 records,** so a bucket with versions walks only the markers of one folder. A folder for each hour would need a clock that all agree on, and the log is one already.
- A waiter that is passed over swaps for itself after 15 s, where it was a minute, and backs off. Without the backing off it is the same race again.

## Three more listings

With listings of 1.5 s, 0.5.0 was saved in about 4 s at the p99, and 0.6.0 in over 10. We suspected the second look for an upload, and that was half of it.

| listing | who waited for it | now |
| --- | --- | --- |
| The home's marker, to see whether the host's files are copies | every laptop that swapped, so the first swap came at 2.2 s, and a loser listed again | a read, which gives the time to the second |
| An upload that had not been seen for 1.2 s | nearly every waiter, and a new lander between its first two swaps, so others took it for stalled | a read of one byte, beside a poll |
| The oldest file, [if it is in slices](oldest-file.md#what-a-later-reading-of-the-code-found) | every laptop of such a survey, but not of this one | a read of a slice |

These are p99s of `saved` from `lab fleet fresh-storm --laptops 100 --window 20s --list-delay 1500ms`, at a load of 30 to 110 on 32 cores.

| | seed 1 | seeds 2 and 3 | the simulation, six seeds |
| --- | --- | --- | --- |
| before | 11.5 | | 5.16 |
| the upload is read | 6.4 | | 3.16 |
| the marker is read too | 3.5 | 3.5, 3.0 | |

On a quiet machine, in turn, seeds 1 to 3 gave 11.50, 11.48 and 11.54 s at 369b9d0b, and 3.49, 3.37 and 3.12 s at 497f27c6.

The simulation has no marker, which is why it had shown so little. Two tests now count those listings.

A listing gave the marker's time to the millisecond on some hosts. A copy that was made in the marker's own second would so have escaped the read. We first listed after all while the manifest was as old as the marker, but every new home is like that, and the p99 was 5.1 s.
Now the swap that first records a stamp waits until that second is over. Any copy of a manifest with the stamp then has a later marker. That also closes the gap on S3, whose listings tell only seconds. It costs up to a second when a home is named or restored.

## Throttling

Downloads are spaced once any request is refused, and tickets, polls and swaps never are. That, with [joining in the storm](storm-jobs.md), took 15 to 23 s down to 2.0 to 2.6.

Downloads also took the connections that were open. Traces of the slowest laptops showed polls that took 0.49 s in place of 0.19, with no failure in sight: each had to open a connection.
Downloads now have their own. With 300 laptops in 30 s, the p99 went from 1.82 to 1.92 down to 1.75 in all three seeds. For laptops that are far behind it made no clear difference, in the simulation or in real runs.
What is left in their slowest 1% is a failure of the very first request, when no connection is open yet.

## Closed lids

A lander that is closed on `saved` looks like one that is thinking. A new lander now makes a second swap 80 ms after its first, and until it has, the first waiter takes over at once.

| how long waiters give a lander that has swapped once | every lid is closed |
| --- | --- |
| 1.2 s, as before | 3.3 to 3.5 |
| two round trips | 2.5 |
| **only the time to count the tickets** | 2.15 to 2.45 |

We thought that the rest came from tickets that nobody deletes, which make each listing longer. Having each counting laptop delete four of them changed nothing (2.31 and 2.45), so that is gone again.
The rest is the chain itself: each lander serves one swap, and the next needs a poll, a listing and a swap.

## The sweeps

Each delay and rate of failure was swept by itself, at 8e834e2: 300 laptops in a minute, with the host back to normal after 40 s. A point is the worse of two seeds.

    go run ./cmd/lab simulate storm -- -laptops 300 -window 60s -recovery 40s -list-delay 750ms

![The three waits against each delay, rate of failure and cap](host-sweeps.png)

Every delay costs about in proportion, and those who start after the recovery wait at most 2.3 s in every run. The caps do nothing until they are a twentieth of S3's or less.
They then bite where the storm simply asks for more than it can have: five laptops a second need 15 writes.

The first sweep found one cliff. With 6% of requests never answered, one seed took 26 s to merge. A swap was the only request that was never hedged, so each silent one cost a second or more, and often the lander its place.
The same bytes on the same condition can be applied only once, so a swap is now hedged too, and that point is at 6 to 7 s.

That hedge was wrong twice before it was right. If the first attempt was silent and a login page answered the second, the swap was reported as never sent. And a refusal of the second attempt put the swap in doubt
although the first was about to answer. The rule now is that a swap fails only once every attempt has, and counts as not applied only if none can have been.

## How many arrivals one bucket takes

Laptops arrive for 6 to 10 s, and all but one in fifty are closed a second after they are saved. The p99 for saved is given for each seed.

| arrivals a second | e862b83 | d68bce2 |
| --- | --- | --- |
| 10 | 1.8 | 1.75, 1.75, 1.76 |
| 40 | 2.1 | |
| 60 | 2.1, 2.4 | |
| 100 | 2.2, 2.4 | 1.9, 2.1, 2.2 |
| 150 | 2.5, 2.5 | 2.8 |
| 220 | 2.7, 3.0 | 3.2, 3.2 (at 8e834e2) |
| 300 | | 6.1, 6.7 (at 8e834e2) |

So the p99 passed 2 s somewhere between 10 and 40 a second, and now does at about 100. The gain is the connections for downloads. The curve is so flat there that a tenth of a second moves the crossing far.
From 150 a second it is no better than before, and somewhat worse.

The bucket is not what breaks. The lander's own link is. At 150 a second it lists 240 tickets at a time, which takes 0.7 s beside the packs that it is downloading.
Each record is then longer than the manifest's tail may be, so every other swap waits for an index file to go up. Narrowing the lander's downloads in such a crowd gave 2.5 and 2.9 s, and made merging slower, so it was dropped.
The next step would be to let one laptop queue and another merge. Merging stops sooner in any case: a lander merges 176 backlogs a second on a fast machine.
