# A small pack is its own ticket

## Problem

A sync uploaded its pack, posted an empty ticket, and deleted that once it was saved. That is one round trip more than the least, which is five, or 1.45 s at the p99.
Laptops that closed on `saved` left their tickets, so at 50 arrivals a second the inbox grew to thousands of names, and the p99 doubled.

Figures are p99s of the wait until saved, in seconds, from `lab simulate storm`, unless they say otherwise. Each number is one seed.

## Telling the lander

| option | verdict |
| --- | --- |
| Post the ticket beside the pack | A swap could name a file that never arrives. |
| Upload before the manifest is back | It sends work to a host that may be another survey's. |
| **The pack's name is the ticket** | A listing then proves that the pack is there. |

It has three costs.

- The log must give back the whole name, so each mention of such a pack takes about 15 bytes more.
- An upload that fails in doubt may be queued. So it ends in exit 6, where it was exit 5. A laptop that is alone and caught up posts no ticket, and keeps the sure answer.
- On a folder a file has its name before it is durable, so a listing proves nothing. There the empty ticket stays, and no round trip is lost.

## Listing only what is new

A pack that has landed must stay, so the listing has to leave it behind.

| option | verdict |
| --- | --- |
| Start the listing after the generation of a second ago | A trial gave 1.94 at 50 a second. But not every host can do it, and a folder would read every name each time. |
| A folder for each generation | Tickets arrive one to three generations late, so each look takes three requests. Not built. |
| A folder for every few generations | At one swap a second it holds hundreds of names. Not built. |
| **A folder that the manifest names, and leaves after 16 entries** | It needs only a prefix, and is as short as the rate of swaps allows. |

S3's reference for ListObjectsV2 says that directory buckets don't take `start-after`. Azure has `startFrom` only in a later service version than the one that we ask for, and Azurite ignored it until 2026.
Google's page on consistency promises that a listing has a new object at once. All three list by prefix, so the bucket's interface did not change.
On a bucket with versions, a sync now leaves no delete marker at all.

A slow upload may end in a folder that the inbox has left. With one fixed window, a laptop on a poor link could miss it every time. So the lander goes on listing each old folder at gaps that double.

An offer could not simply stay, since a lander would hand over to a laptop that had gone. The manifest records the last generation that wanted none.

## Each change by itself

300 laptops in a minute, none behind, seeds 1 to 5:

| | p99 |
| --- | --- |
| before | 1.94, 1.98, 1.96, 1.89, 2.20 |
| the same program, once the simulation shared connections as net/http does | 1.91, 2.00, 1.94, 1.81, 1.91 |
| the pack as its ticket | 1.70, 1.73, 1.55, 1.62, 1.62 |
| the first manifest read by two requests, and the upload sent before the search for its base | 1.63, 1.44, 1.44, 1.62, 1.63 |

1,000 laptops, 40 behind, of which nine in ten close on `saved`, at 8 ms a merge. These are seed 1 alone, and a tenth of a second is noise.

| | in 20 s | that, at one swap a second | in 5 s |
| --- | --- | --- | --- |
| with the changes above | 2.13 | 2.69 | 5.11 |
| a laptop that has stayed takes over, and the pace is learnt anew | 1.65 | 2.59 | 2.07 |
| no swap waits for an index file while the manifest has room | 1.64 | 2.38 | 1.94 |
| index files are read beside the polls, and a cut poll starts anew | | | 2.01 |

The last row shows no gain at the p99. It is kept because a waiter's polls stopped for up to a second in the traces.

- **Closed lids.** Each waiter that took over was saved by its own swap, and closed. The lead passed through ten of them on average. Now those that such a swap saves, and that are still open 80 ms later, try for it first.
- **The pace.** A lander that was handed the lead measured the host's limit from a swap that it had never made. It began at 1.54 s, and took 40 swaps to come down. Two runs in which that happened had 3.70 and 3.36.
- **Every laptop has its own base.** The lab's laptops had all left at one moment, which hid a round trip for each ticket. With `-spread`, 150 laptops had a p50 of 1.43 and a p99 of 1.86. Reading the recent ids at once gives 1.07 and 1.78.
  What is left there is the first second, before the first lander has read them.
- **The home.** A laptop at a new address asked twice whether it was the home, after the manifest. It now asks once, beside it. The simulation has only one address, so this was not measured by itself.

## Wrong guesses

- That most of the tail was the protocol's. A first trace had a tenth of the uploads waiting 0.3 s for a connection. That was the simulation, in which a request could not take one that had just become free.
- That a new lander could forget all but the two newest folders. In a burst one ticket was in the third, and waited 4.6 s for its renewal.

## Not measured

No run had 3,000 laptops, five seeds of a storm that is far behind, real processes, or a real bucket with versions. With the lander killed among 1,000 laptops in 20 s, one seed gave 3.59.
