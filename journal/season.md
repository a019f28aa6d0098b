# A season on one laptop

## Problem

The lab timed the first morning after a clone. That is the cheapest one, since the indexes have no changes to fold and there is nothing to clean up. A study of 7b87ae2c with a throwaway generator found 4.5 s of CPU and 312 MB written on that morning, but 9.2 s and 724 MB on mornings 5 to 14.
The aims were 4 s and 330 MB for a morning, and 0.4 s and 30 MB for an hourly sync.

Every time below is from a shared 32-core machine whose load was between 40 and 340. That inflates CPU seconds, so compare only those in one table that were taken in turn. Bytes are steady.

## The benchmark

[`lab mornings`](../docs/inside/fleet.md#a-season-on-one-laptop) writes a host once, and takes any build through it by replacing the manifest. Playing 31,000 syncs with real laptops would take hours, so a generator writes the commits.
It could drift from the product, as the study's did: that one had no row marks, no signatures, and no backlog that forked before the last sync. So a test has the product write and merge the generated commits again, and compares their trees and fields.

Two things needed care. A copy of the home is a carrier, and a laptop that syncs with a carrier keeps no index of history, which would have flattered it. So the laptop clones through a link to the real folder, and the copy then takes the link's place.
And 7b87ae2c can't read format 5. Its host comes from the same generator, applied to that commit with the lines about births made to do nothing.

At 25 million rows, the season was worse than the study's two weeks. The survey grows to 42 million rows, and the cost grows with it.

| before any change | CPU | written | the most written | the most memory |
| --- | --- | --- | --- | --- |
| the first morning | 5.4 s | 362 MB | | 119 MB |
| mornings 5 to 30 | 18.3 s | 912 MB | 1,533 MB | 303 MB |
| 40 hours | 1.44 s | 98 MB | 553 MB | 106 MB |

A profile of the eighth morning had 13.1 s: 4.7 for the rows, 3.5 for cleanup and 2.7 for the indexes. Most of the rows' share was spent reading and storing leaves, so the chunk store had to give that, and cleanup too. This entry is about the indexes.

## What the study had tried

| mornings 5 to 14, prototypes | CPU | written | |
| --- | --- | --- | --- |
| 7b87ae2c | 9.2 s | 724 MB | |
| one sort, and indexes as runs | 5.5 s | 586 MB | built here |
| that, with leaves as patches of older ones | 4.7 s | 277 MB | built in the chunk store |
| rows as runs too, under a sum of hashes | 2.8 s | 196 MB | turned down: a sum can be forged, and the trees' hashes are the proof that two laptops agree |

Smaller leaves, which [an earlier entry](layered-tables.md) had hoped for, lose. For rows and cleanup, a target of 1 KB took 5.7 s where 4 KB took 3.4, and saved only a sixth of the bytes.

## Runs

An index had a base and one delta, held at a tenth of the base. An hour's 12,000 entries fell in about half of that delta's leaves. A morning rewrote all of it, looked each new entry up in it first, and read it twice more to fold a part.

The delta is now up to three runs, each with a tree of added entries and one of removed ones, so a rank is still a sum. A batch gets a run of its own if the newest is four times its size. The third run joins the second at an eighth of that one's size, and the second joins the first at half.
Those ratios come from arithmetic, which balanced rewriting a run against joining it. We tried no others. A fold reads only the key ranges that it takes, and a new entry is no longer looked up.

These ran in turn at 3 million rows, with 120 syncs a morning and 3 an hour.

| mornings 5 to 30 | a morning | an hour | 20 species by index | an edit | a scan of the index, once |
| --- | --- | --- | --- | --- | --- |
| one delta | 1.74 s; 93.8 MB | 0.22 s; 13.5 MB | 0.79 s | 0.116 s | 1.04 s |
| **three runs** | 1.62 s; 89.3 MB | 0.19 s; 10.2 MB | 0.79 s | 0.115 s | 1.01 s |
| three runs that may reach a fifth of the base | 1.51 s; 81.5 MB | 0.20 s; 11.0 MB | 0.78 s | 0.113 s | 1.12 s |

We had expected the study's two fifths, and got 7% on a morning. Its prototype kept every chunk's place in memory and skipped the index of history, so not all of its gain can have come from the runs. And runs don't make the fold cheaper: each new entry still rewrites about five of the base's.
The last row, which is `entriesPerDeltaEntry = 5`, halves that. We left it out, since patched leaves already make reads about 15% slower, of the fifth that they may lose. It is the first thing to measure again on a quiet machine.

## One sort

[The indexes used to read the commits' edits a second time](upkeep.md#indexes), because builds also serve old commits, which they must not follow. Now only the build of the branch's next head has a listener. It collects each index's moves from the changes that pass, and they are applied in the background afterwards.
It hears no further table once its sorts may hold 48 MB. Those tables, and a head that was built by a merge, go the old way.

| mornings 5 to 18, in turn | a morning | an hour | memory |
| --- | --- | --- | --- |
| two sorts | 1.46 s | 0.184 s | 74 MB |
| **one** | 1.41 s | 0.190 s | 75 MB |

That is 4%, which is near the noise, though it agrees with the profile.

## Folding later

The fold took 1.2 s of that eighth morning, before `up to date`. It now comes after, when the database is closed. That saves no work, and costs one more small save. A process that stays open folds during its later syncs, as before.

## Together, and what stands in the way

These have the three changes above and the chunk store's patched leaves. The two runs at 25 million rows were not in turn: the first had a load of 40 to 100, and the second one of about 300.

| mornings 5 to 30 | a morning | its most | an hour | the most memory | the folder at the end |
| --- | --- | --- | --- | --- | --- |
| before | 18.3 s; 912 MB | 1533 MB | 1.44 s; 98 MB | 303 MB | 3501 MB |
| after | 15.9 s; 576 MB | 1162 MB | 1.05 s; 50 MB | 275 MB | 3975 MB |
| the aim | 4 s; 330 MB | | 0.4 s; 30 MB | | |

The other kinds of work ran in turn, at 3 million rows.

| mornings 5 to 12 | before | after | the cold first query, before and after |
| --- | --- | --- | --- |
| codes for keys | 1.03 s; 30 MB | 0.91 s; 38 MB | 0.15, 0.14 s |
| hot rows | 1.55 s; 86 MB | 1.43 s; 52 MB | 0.14, 0.17 s |
| purges | 1.82 s; 94 MB | 1.35 s; 51 MB | 0.15, 0.19 s |
| rewritten rows | 1.30 s; 52 MB | 1.16 s; 39 MB | 0.15, 0.18 s |

So every aim is missed, and the one for CPU by far. With codes for keys a morning now writes more, and leaves a folder that is a sixth smaller. In two of the four, the cold query is just over a fifth slower.

Around the twentieth morning, a profile of all the laptop's commands had 36% of its time in system calls, 33% in reading chunks and 13% in marking for cleanup. Those shares overlap. Each old leaf costs a read of the pack's index and one of its record, and a patch also costs a read of its base.
A morning does that for over 100,000 leaves, one at a time, though it knows from the sorted edits which ones it will need. Reading them many to a call is the next thing to try.

## Not tried

Sorting while the download runs could hide the sort, which is now about a twentieth of a morning. The study found that building in ten passes during the download writes 1.8 times as much, so there is still [just one pass ahead](catching-up.md).

## Following the bottleneck

Each row has the changes above it too. All ran side by side on a machine of 32 cores that did nothing else, once each, with one core apiece and one disk between them. Differences of under half a second are noise.

| 25 million rows, mornings 5 to 10 | CPU | written | 20 species by index |
| --- | --- | --- | --- |
| 305b492d | 11.8 s | 338 MB | 3.0 s |
| [busy regions are read at once](cold-reads.md) | 12.0 s | 364 MB | 2.3 s |
| no pass ahead on a quick link | 10.6 s | 327 MB | 2.2 s |
| blocks of small records reuse their buffers | 10.4 s | 327 MB | 2.3 s |
| marking has one table for all packs | 9.5 s | 327 MB | 2.3 s |
| [a pack for each lifetime](pack-lifetimes.md) | 9.7 s | 259 MB | 2.5 s |
| a new chunk of history's index checks no packs | 9.9 s | 259 MB | 2.5 s |
| **a finder remembers the gap in which it missed** | 9.8 s | 259 MB | 2.5 s |

- Regions gave a morning nothing here. In turn on a busy machine they had taken one from 14.9 s to 12.5, with a more eager rule.
- Even from a folder, unpacking took long enough to pass for a download, so many mornings built their tables twice. A pass ahead must now be able to save a quarter of the whole build. By arithmetic a field link still gets one, but we didn't time that.
- One table for marking had been turned down for its memory. This one takes 10.7 bytes for each chunk that is not hidden, in place of 4 for every chunk. Three markings after 12 mornings took 5.1 to 5.5 s and about 80 MB, where they had taken 11.5 to 13.1 s and 53 MB.
- The last two rows were each 3% of a profile, the first of an hour and the second of a morning. Neither shows above the noise. Storing a chunk of history's index had first tried to read it, and had explained its absence by checking every pack's index.

On two cores, those mornings went from 14.0 s of CPU and 8.6 s on the clock to 10.5 and 6.2, with their cleanup and without a link.

These were tried on top, and left out.

| | gain | why not |
| --- | --- | --- |
| mapping the packs' indexes | 9.8 to 8.9 s | The most memory rose from 271 MB to 325. |
| letting the heap double between collections | 9.8 to 9.5 s | It rose to 389 MB. |
| runs of up to a fifth of an index, on two cores | 10.5 to 9.6 s; 259 to 233 MB | Ten mornings flatter it, since its folds start later. A scan of an index, which it slowed by a tenth before, is already 15% slower than at 7b87ae2c. |
| [stepping over long literals](season-delta-stride.patch) in the search for a patch | 12 to 40% of that search, which is 6% of a morning | One patch in 46 became a whole leaf. |
| patches of up to half a leaf | none with codes for keys | Its run at 25 million rows was cut off by a time limit. |

One whole season ran with all but the last change, under a profiler and at a load of 100 to 580.

| mornings 5 to 30 | a morning | its most | an hour | the most memory | the folder at the end |
| --- | --- | --- | --- | --- | --- |
| before, not in turn | 15.9 s; 576 MB | 1162 MB | 1.05 s; 50 MB | 275 MB | 3975 MB |
| now | 12.1 s; 415 MB | 871 MB | 0.85 s; 42 MB | 280 MB | 3800 MB |
| the aim | 4 s; 330 MB | | 0.4 s; 30 MB | | |

So every aim is still missed. In the last ten mornings, reading chunks takes 29%, and hashing, patching and storing them 25%. Marking takes 10%, and the copying of cleanups and joins 5%.
Looking for chunks lies within the first two: 8% goes on the packs' filters, and 7% on reading entries. No one change is left that would halve a morning.
The next to try are one directory for all packs, which also says where each record lies, and a marking that remembers history.
