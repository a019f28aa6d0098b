# What history costs a clone, a query and the wire

The targets were a year's clone in 41% of the CPU of 7b87ae2c and 63% of its folder, and 4,100 bytes for a sync. All three are missed. Queries of old versions did get cheap.

The year here is a twentieth of the real one: 4 million rows after 5,000 syncs, from `lab mornings make --scale 0.05 --mornings 10 --behind 500 --hours 0 --sketch`, cloned at its last stop.
7b87ae2c cloned what the same generator wrote in format 4, which has no marks in its rows. The machine's load was 50 to 400, and two runs of one program differed by a fifth, or at the highest load by half.

## A clone's CPU

The first profile had 12.9 s, and no peak.

| work | seconds |
| --- | --- |
| reading the edits back, and sorting them | 3.5 |
| unpacking and storing | 2.5 |
| building the tables | 2.4 |
| the index of history | 2.0 |
| the tables' indexes | 2.0 |

Each tree of edits is sorted already, yet the rows went through a general sort. That sorted them once into runs, again to join the runs, and again to read them.
Now a tournament merges the trees themselves. Those that don't fit in 3 MB are first merged in groups, onto a shelf. This replaced two ways of joining edits with one.
In the same step the index of history got a radix sort, and stopped repeating a key's first column. Its sorting and writing fell from 0.76 s to 0.22.

| three runs in turn, on two cores | CPU s | written, MB | peak, MB | folder, MB |
| --- | --- | --- | --- | --- |
| 7b87ae2c | 9.3, 11.1, 10.6 | 457 | 590 | 288 |
| format 5, before | 10.8, 11.8, 11.1 | 531 | 630 | 305 |
| now | 8.9, 9.9, 8.9 | 430 | 540 | 305 |

That is 0.89 of 7b87ae2c, by the means. The limit of 0.28 was measured on a host with no history. By the last profile, unpacking, storing, merging, building and indexing would still take about half of the old time if nothing were ever read back.

| tried, and dropped | result |
| --- | --- |
| the tournament for every sort on up to four cores ([the patch](cheap-clone-sort-tournament.patch)) | An index of 3 million rows took 1.8 to 2.4 s either way, in a fifth less memory. One run of a clone had suggested 6% |
| reusing the buffer that a pack is rebuilt in, and growing postings faster | 9.2 to 9.8 s, beside 9.1 to 9.7 |
| also reading a block of small records after six misses, not three | 9.2 to 9.9 s |
| sorting an index's entries in groups that share their indexed values, since those come in order ([the patch](cheap-clone-index-groups.patch)) | Two indexes of 3 million rows took 4 and 11% less, by the means of seven runs, in up to 100 MB more memory. One with few repeats took 9% more. Five clones took 9.9 s on average, beside 9.8. Finding each group cost much of what the sort had |

Not built: marking edits as they are unpacked would spare about 0.6 s, and taking an index's entries from the leaves as they are built about 0.5 s.

Importing the seven main tables of this year from CSV, and committing them, takes 12.4 s in one run. So a clone costs no more than a user's import of its rows. The limit of 0.28 is that of a clone of one commit, which parses no text, checks no constraint and merges nothing.

## Changes of schema

The generated year has none, but a real one does. Each new table, column or bulk load ended the batch of all tables, so a clone rewrote them all and kept each copy.
Now a table's edits wait for as long as that table's own definition stands.

The test was one table of 500,000 rows with random keys. Eight times it gained 15,000 rows, and an empty table was made beside it.

| two runs | CPU s | folder, MB |
| --- | --- | --- |
| before | 2.0, 1.6 | 181 |
| now | 0.7, 0.7 | 47 |

A survey of 10,000 syncs from `lab age` gained nothing.

## A clone's folder

| part | MB |
| --- | --- |
| tables | 86 |
| their indexes | 74 |
| leaves of edits, and of the first import | 106 |
| commits, and the inner nodes of their trees | 17 |
| the index of history | 20 |

The target is 182 MB at this scale. The history takes 34 MB on the wire, and its entries in the store 9. So even if it were stored as it came, the folder would have 223.

These are the 106 MB of leaves in other forms, with their entries, on one core. They were measured outside the store, and none was put in it.

| form | MB | writing, s | reading one leaf, µs |
| --- | --- | --- | --- |
| **S2, each leaf** | 106 | 0.4 | 1 |
| zstd, each leaf | 98 | 2.2 | 4 |
| zstd, 64 KB of one table's leaves | 79 | 1.2 | 76 |
| a pack by column, of the same 64 KB | 52 | 20 | 674 |

The one form that halves the history would triple a clone's CPU. Grouped zstd takes 9% off the folder for 9% more CPU.

### Keeping the packs as they came

[This patch](cheap-clone-bundles.patch) stores each downloaded pack of 32 KB or more as one chunk. A leaf becomes a record of 41 bytes, which names that chunk and its own number there. The store treats it as a patch, so cleanup keeps the pack while any of its leaves lives.
A read decodes the pack's columns, and rebuilds one table's leaves as far as the one that it wants. It hashes nothing, and the last 8 MB of packs stay open.

| | leaves stored singly | packs under 200 KB kept | all packs kept |
| --- | --- | --- | --- |
| folder, MB; beside 7b87ae2c | 307; 1.07 | 261; 0.91 | 247; 0.86 |
| clone, CPU s | 8.0, 9.3 | 12.0 | 9.4, 14.1 |
| clone, peak MB | 530, 600 | 730 | 750, 760 |
| `blame`, the median and the worst of 20 rows, s | 0.03; 0.04 | 0.04; 0.05 | 0.10; 0.14 |
| six samples' counts, 1,500 syncs back, s | 0.03, 0.04 | | 0.08, 0.11 |
| one table, as far back, s | 0.22, 0.26 | | 0.36, 0.45 |

The outer columns ran side by side, and gave the same answers. The middle one is a single clone, which leaves out the first import's packs of 8 MB.

It is not in the product. It takes a fifth off the folder, which still misses 0.63, and pays with the figure that is furthest from its target. Reads of history get 1.5 to 3 times slower, where a fifth is allowed.
The clone unpacks the rows again for the index of history and for the tables, and in one profile that was 4 s of 13.7. Handing the leaves on as they arrive would take that back, but would do nothing for `blame`.
The patch has not been through the crash tests, and one damaged byte in it would cost a thousand leaves until a repair.

With the history free, tables and their indexes would still take 160 of the 182 MB. So the target needs smaller indexes too: an entry takes 21 bytes, and most of them repeat a UUID.

The index of history could shrink by about 11 MB, by arithmetic, if rows that a commit inserts under one parent shared a mark. That was not built. Keys that all start alike would then match every commit. Falling back to exact marks for those makes a commit's marks depend on its neighbours, and a walk must yield the same commits with and without an index.

## Old versions

`--at` built every table of a commit, whatever was asked. Now the scan asks for what it needs: the rows under the start of a key, or one table.
Rows are built forwards, from the commits that the index of history has for them. That needs no undoing, so it passes any change of schema that keeps the keys.
A join would make thousands of such lookups, so their steps are counted. Once those have cost about what the table would, the table is built.

This survey has 200,000 rows that were rewritten in 5,000 syncs (`--scale 0.008 --habit rewrite --mornings 50 --behind 100`). The queries are halfway back, one run each.

| query | before | now |
| --- | --- | --- |
| six rows, by their key | 1.55 s; 70 MB written | 0.03 s; 4 KB |
| six rows of a small table | 1.57 s; 70 MB | 0.18 s; 8 KB |
| a sum over the largest table | 1.58 s; 70 MB | 1.26 s; 44 MB |

There are two prices. A commit's hash covers all its tables, so a part is checked only by its edits' old cells. And the planner goes by today's sizes, so rows without `ORDER BY` may come in another order.

The other commands with `--at` now ask in the same way. `tables` builds nothing: it adds up the inserts and deletions since the nearest snapshot. A commit's own totals would be quicker, but they are not by table, and nothing checks them.
These are 1,500 syncs back in the year's clone, one run each.

| command | before | now |
| --- | --- | --- |
| `schema` | 2.3 s; 69 MB written | 0.03 s; none |
| `tables` | 1.8 s; 69 MB | 0.45 s; none |
| `hash --table visits`, of 61,500 rows | 1.9 s; 69 MB | 0.27 s; 1 MB |
| `export visits` | 2.2 s; 77 MB | 0.36 s; 8 MB |
| `export --query` of those rows' count, to standard output | 2.1 s; 69 MB | 0.26 s; 1 MB |

`hash` of all tables needs them all. A view or a query that is exported to a file builds them all too, since the laptop's record of that file names every table's rows.

A merge of edits from 4,000 syncs back wrote under 0.1 MB in 0.3 s, with or without clashes, before any of this. If it deleted a row that had changed since, it builds its base to see where the row went: 1.0 s and 29 MB. That is left.

## Commands that walked history

`import --update` listed every commit that edits the table, only to name the oldest that may have added a row. It now goes through the index by height, and stops at the first. After 10,000 syncs it takes 0.06 s in place of 0.21.

`members` still reads all commits the first time, which takes 0.7 s there. It tells when each key first signed under each name, and a signature doesn't have the name. Counting during the clone would only move that cost to laptops that never ask.

## The wire

A sync packed its commits before it had asked whether the host is the home, and so sent a signature for each. The study of catching up put that at 320 bytes.
The test that I wrote for the fix still failed. A laptop that lands a small sync itself packs it in another place, which had the same fault.

With one signature, the year's joined files had 4,632 bytes a sync.

| change | bytes saved |
| --- | --- |
| finite-state coding where it beats Huffman codes by 1%, on the first 290 syncs | 62 |
| with it, a commit's birth written once for all its tables, on all syncs | 121 for both |
| six random bytes in a nonce, not twelve, by arithmetic | 42 |
| the summary naming each landing's commit by its place in the pack, on 402 syncs | 30 |

| what is left | bytes |
| --- | --- |
| cells, old and new | 1,940 |
| keys | 1,770 |
| snapshots' hashes and nonces | 266 |
| messages, fields, times and references | 160 |
| the signature with its key, and the summary | 120 |
| shapes of rows and leaves | 150 |
| **all, with the rest** | **4,440** |

Reaching 4,100 would take leaving out the hashes of six commits' tables, and more besides. Those hashes are the proof that two laptops agree, so they stay.
Those 402 syncs went from 4,489 bytes to 4,459. A count of each of their columns found two more repeats, both left: a birth is in its commit and in its rows' marks, for 16 bytes, and the checksums of deleted keys follow from those keys, for under 20.
The largest item that is no news to the reader is the UUIDs in corrected rows, at about 750 bytes. Shortening those would make a pack unreadable without the tables.

## Wrong guesses

- I expected groups to take three quarters off the sort of an index, and 7% off a clone. But each entry still has to find its group, and its bytes are copied as often as before.
- I took 1.7 GB of garbage for a tenth of a clone's time. Changes aimed at a third of it made no difference that I could measure.
- My first version of putting edits off seemed to take 14% off an old survey's folder. The clone had failed, and my script showed only its size. The edits that were put off had been counted among those to undo. The package had no test of that, until I wrote one for the gain.
