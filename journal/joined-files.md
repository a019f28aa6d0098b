# A joined file is another encoding, and needs no swap

## Problem

A laptop 1,000 syncs behind read 1,000 packs and 141 index files: 11.9 MB in 1,195 requests, and 13.6 s. Cleanup could concatenate packs, which saved requests
and no bytes, but it needed a key that may delete, and nobody runs it. Rows by column halve a pack, from 11.1 KB to 5.9. Encoded together, with the merge
commits that refer to them, they take 4.2 KB a sync.

## Who names a joined file

| option | why not |
| --- | --- |
| Rewrite the log to name it, as cleanup did | a damaged file then loses data, and each join is a swap that can beat someone's save |
| The manifest lists the joined files | again a swap for each join, and the list needs a tree of its own: 10,000 laptops make 1,500 files a month |
| **Names say what they stand for, and readers list them** | chosen. One listing costs the round trip that a directory would. No swap, no epoch, no floor: cleanup may delete any of them at any time |

Only the last was built. The price is that every pack stays, so the host grows by about 10.5 KB a sync and not 6.3.

**Files are never joined again.** (Since [wide-files.md](wide-files.md), small ones are.) The plan was to join in tiers. But 1,000 backlogs take 4.55 MB at 16 to a file, 4.29 at 64 and 4.11 at 200, and 20 to 35 files are
few enough. So each byte is uploaded twice in all, and a file is one block that is decoded as it arrives. About the last 30 packs at most are read one by one.

**Records are summed up, not kept.** A reader needs only each ref's last move, the verdicts and what is left in the queue: about 12 bytes a sync, where the index
files took 460. A laptop that stands in the middle of a run can apply the same summary. It trusts that as it trusts an index file, by a digest; `verify --remote` compares it with the log.

**The joiner reads the host's packs, not its own store.** Its store has the chunks, but finding those of one run needs the refs as they were before it, which
may take the whole log. It keeps the last 2 MB that it downloaded, so it seldom asks twice.

## Who joins

"Whoever made the record numbered 64n" needs no state, but a lander makes hundreds of records and the last one may make none of those. So the manifest counts what
the end of the log takes to read, and a sync claims it in the last swap that it makes anyway. The first version began each join after the newest file on the host.
A second claimer would then have repeated the work of a slow first one. Now each joins only its own claim, and a hole is healed by a laptop that has had to read through it.

## Building while downloading

New samples have random keys, so half of the edits touch far more than half of the leaves, and every pass over the tables costs again. There is one pass ahead.
The morning at scale 1, four runs at a time on a quiet 32-core machine, before the pieces were spread and the indexes brought along:

| the pass starts once this share has come | up to date, 8 cores | 2 cores | written | CPU |
| --- | --- | --- | --- | --- |
| never | 7.1 to 7.3 s | 7.9 to 8.3 s | 304 MB | 5.5 to 6.5 s |
| about 75% (2 cores: 67%) | 6.9 to 7.5 s | 7.6 to 8.2 s | 341 to 373 MB | 6.2 to 7.8 s |
| 67% (57%) | 6.5 to 6.9 s | 7.3 to 7.8 s | 349 to 380 MB | 6.1 to 7.6 s |
| **57% (47%)** | 6.4 to 7.0 s | 7.1 to 7.4 s | 356 to 362 MB | 6.1 to 8.4 s |

The variants are values of `buildPerByte`. The share follows from the link's measured pace, so on EDGE the pass starts in the last seconds, and on a fast link there is none.

## What went wrong

- Downloads were allowed a second or two of the link each. A third of the morning was then on its way at once, and the pass began too late. Pieces now take about three round trips.
- Four files that start together share the link evenly, end together, and leave it idle for a round trip. That cost half a second, and only a timeline of requests showed it. Their starts are now spread.
- We expected the heap to be the memory. Of 196 MB, 39 were the program itself and up to 43 were pack indexes, mapped twice while small packs were joined. A sync now reads them: 30 MB less, at no cost that we could measure.
- Kept pieces were named by digest alone. The simulation found a lander that "downloaded" a missing pack from the pieces of another file with the same bytes, and named it in a swap.
- Three more bytes in the manifest failed two tests of who lands. Both were real: laptops that came 200 ms apart each landed alone, so no lander formed and a loser kept losing;
  and a laptop that was handed the lead left a second later.

## A month on S3

As in [protocol-options.md](protocol-options.md#what-a-month-would-cost-on-s3), each laptop syncs ten times and fetches everyone's work once, at the same unconfirmed prices.
In the worst case all sync within minutes, so a laptop reads the earlier half of its own storm pack by pack (6.6 KB and 1.1 requests a sync, headers and index included), and the rest joined
(4.3 KB and 0.02 requests). Each sync is taken to add 25 polls and 7 writes or listings. This is arithmetic, and no bill.

| a month | 1,200 laptops | before | 10,000 laptops | before |
| --- | --- | --- | --- | --- |
| reads | 8.4 million, $3.30 | $6.20 | 563 million, $225 | |
| writes and listings | 84,000, $0.42 | $0.23 | 700,000, $3.50 | |
| traffic out | 78 GB, $7.10 | $13 | 5.5 TB, $490 | |
| **all, in storms** | **$11** | $19 | **$720** | $1,300 |
| **all, if syncs are spread out**, so that all but 16 packs are joined | **$6.40** | $19 | **$400** | $1,300 |

The bill still grows with the square of the fleet, since everyone downloads everyone's rows. At 10,000 laptops a storm outlasts a lander's shift, and each outgoing lander joins, so the truth lies between the last two rows.
