# Writing less, and cleaning up less

## Problem

From the fifth morning after a clone, catching up with 1,000 syncs at 25 million rows wrote 891 MB, for 12 MB of edits. An hourly sync wrote 85 MB on average.
In a profile of those mornings, cleanup took 29% of the CPU: 19% to mark and 10% to copy. Reading chunks took 22% and storing them 17%.

Figures are from `lab mornings time` on one core. "Full" is scale 1, mornings 5 to 16. "Small" is scale 0.12, mornings 5 to 30. Each is one run.
The machine's load was 35 to 350 on 32 cores, which about doubles CPU seconds and moves them by a fifth. Bytes are steadier, but two runs of nearly the same code wrote 419 and 491 MB, because their joins fell differently.

## What each step gave

| full | a morning writes | its CPU | an hour writes | mean folder |
| --- | --- | --- | --- | --- |
| whole leaves | 891 MB | 18.1 s | 85 MB | 2,316 MB |
| patches of up to half a leaf, and copying in stretches | 419 MB | 15.3 s | 32 MB | 2,341 MB |
| and a patch has its base's address | 491 MB | 15.3 s | 30 MB | 2,339 MB |
| and stored directories, fewer joins, patches of up to 35%, which count as garbage | 457 MB | 14.7 s | 48 MB | 2,275 MB |

Those rows are from before the indexes were kept as runs. In the next table, all but the first have them.

| small | a morning writes | its CPU | an hour writes | mean folder |
| --- | --- | --- | --- | --- |
| at the start | 94 MB | 1.7 s | 13.6 MB | 346 MB |
| whole leaves, sorted by lifetime, 12 packs | 105 MB | 1.6 s | 8.5 MB | 350 MB |
| that, with patches | 65 MB | 1.5 s | 11.4 MB | 345 MB |
| that, with 20 packs | 62 MB | 1.5 s | 10.0 MB | 345 MB |
| that, and patches don't count as garbage | 58 MB | 1.5 s | 8.7 MB | 367 MB |
| **patches that count, 20 packs, no sorting** | 62 MB | 1.7 s | 9.0 MB | 345 MB |

The aim was 330 MB and 4 s for a full morning, and 30 MB and 0.4 s for an hour. No run here reached the morning's.

## Leaves as patches

A morning adds a few rows to two fifths of the leaves. The tree's builder now says which old leaf gave a new one most of its bytes, and the store keeps only the difference.
The difference is always from a whole leaf, its base, and never from another patch. So a read is two records at most, and cleanup has no chains to follow.
Chunks and their hashes are as they were, and nothing about this leaves the laptop.

An earlier prototype wrote 277 MB, and made lookups 1.9 times as slow and scans 1.7 times. Three things take most of that back:

- A patch says where its base lies. Bases are in the oldest packs, which are searched last. Without the address, a query of 20 species through an index took 3.5 s in place of 2.4, and with it 3.2.
  Cleanup moves bases and leaves addresses stale, so a fifth to over half of the patches still need the search.
- The directory below took that query to 3.0 s, and a cold first query from 0.50 s of CPU with whole leaves to 0.44.
- A query is more than its reads of chunks.

Those means were taken at different loads. This is the old program and the new in turn, seven times each, after the small season:

| CPU | before | after |
| --- | --- | --- |
| one species, by index | 0.074 s | 0.072 s |
| 20 species, by index | 0.59 s | 0.63 s |
| a scan of the counts | 0.69 s | 0.75 s |

Patches by themselves cost the last two 13% and 4% when run in turn. Within the season's own runs they cost 26 to 37%, and a cold query 40% more wall time.
So we chose patches, with little room under the limit of a fifth. [cheap-cleanup-whole-leaves.patch](cheap-cleanup-whole-leaves.patch) has the other design, without the changes to its tests.

Other habits gain too. These are mornings 5 to 12 of the small season, with the two programs in turn, and the scan run once:

| before; after | a morning writes | 20 species | a scan |
| --- | --- | --- | --- |
| `--habit rewrite` | 55; 36 MB | 0.60; 0.55 s | 0.62; 0.75 s |
| `--habit purge` | 94; 48 MB | 0.66; 0.76 s | 0.79; 1.05 s |

So does any large write. Updating a tenth of 600,000 rows writes 2.6 MB in place of 23. Updating all of them writes what it did, in the same time, since a search for a patch stops as soon as it is over its limit.
The first 512 KB of a write are stored whole, so small edits and the journal are as they were.

### They take room

We expected a base and its patch to take what the whole leaf would, since rows are mostly added. By our estimate they take a tenth to a fifth more. A patch has 95 bytes of its own, its new rows are not compressed, and when a cut moves, the neighbour's rows are stored twice.
`.ci/folder-size` caught this, at 174% of a fresh clone against a limit of 150.

| | worst folder |
| --- | --- |
| patches of up to 35% of a leaf, which cleanup counts as garbage | 152% |
| **and a clone stores whole leaves, as it always has** | 135% |

The second row makes no laptop smaller. Patches of the first day's leaves, which history keeps anyway, had shrunk the fresh clone by up to a quarter, and so moved the yardstick.
A clone could have that gain back if the promise were stated against whole leaves. Counting patches as garbage has a price too, since less real garbage may wait: it is most likely why a full hour went from 30 MB to 48.

## A directory in each pack

A process that looked up more than a few chunks first read every index twice, to check it and to build a directory in memory. After 16 mornings that was 100 MB, and searching took 24% of an hourly sync.
The directory is now written after the index, under the same checksum, for three or four bytes a chunk. Each bucket has a filter, and a search reads the filters of all packs before it tests any, so that the misses of the cache overlap.
Searching fell to about a tenth. Older packs are searched as before.

## Joins

A morning's pack used to be over 256 MB, and so too large to join. Patches took it below that, and joins then copied hundreds of megabytes with the garbage in them.
A pack of over 128 MB now stands, 20 packs may stand in place of 12, and past that only the four smallest are joined.

## What didn't pay

- **Sorting by lifetime.** In one pack that cleanup had just written, 162 MB of 457 were history, which never dies. So we copied history, whole leaves and patches into three packs.
  A small morning wrote 62.1 MB with that and 62.8 without, and an hour 10.0 against 9.0. Three times the packs means more joins, which probably mix them again.
  It was not run at full scale, where packs are too large to join, and may pay there. It is in [cheap-cleanup-lifetimes.patch](cheap-cleanup-lifetimes.patch).
- **One hash table of all packs, for marking.** It took a marking of 2.1 million chunks from 2.9 s to 2.3, and its memory from 64 MB to 100.

## What is left

[Lifetimes](pack-lifetimes.md), [cold reads](cold-reads.md) and [marking](season.md#following-the-bottleneck) were taken further later. The two patches beside this entry apply to bfd3855b.

- Half of what a morning writes is still cleanup's copying. The bound on the folder sets that: a pack must be emptied while about half of it lives.
- Marking still walks all of history, which after 16 mornings is half of the live chunks and nine tenths of those that must be read. A stored bit for "reached from a commit" would end that.
  We didn't build it, since every join would have to carry those bits, and one that lost a bit would lose data.
- A read in a sync is two or three system calls, because mapped indexes would count as its memory. System calls are a fifth to a quarter of a morning's CPU.
- `gc` turns no patch back into a whole leaf. Damage to a base spoils its patches too. One bad bit in either is still mended offline.
- Nothing here was run at 250 million rows.
