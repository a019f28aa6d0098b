# A pack for each lifetime

## Problem

With patched leaves, half of what a morning wrote was still cleanup's copying. We counted what each pack held after eight mornings at 25 million rows.
A morning's packs had 18 MB of history, which never dies, and 17 MB of inner nodes, which all die the next day. About half of its patches died each day, while its whole leaves stayed for a week or more as their bases.
So no pack was ever nearly dead, and emptying one meant copying much of it.

## Options

[An earlier trial](cheap-cleanup.md#what-didnt-pay) sorted chunks as cleanup copied them, and gained nothing. By then the first copy has been paid for, and joins were free to mix the packs again.

A large write now fills three packs from the start. Inner nodes, patches and the indexes' runs are brief. Other leaves that replace an old one are middling, and the rest is lasting.
The journal records each pack's lifetime, and joins and cleanup keep them apart. A small edit is stored as before.

| MB written at 25 million rows | mornings 5 to 10 | mornings 5 to 30 | an hour |
| --- | --- | --- | --- |
| mixed packs | 327 | 576 † | 50 † |
| three lifetimes, of which 20 packs in all may stand, besides those of over 1/64 of the store | 279 | | |
| **20 packs of each lifetime, and only lasting ones are joined before that** | 259 | 415 | 42 |

† This is from before [the other changes](season.md#following-the-bottleneck), which took 11 MB from the first column.

In the second row, hourly syncs joined brief packs again and again, though they were mostly dead. It also let a store gather 55 small packs, which a test forbids.
With codes for keys, at 3 million rows, mornings 5 to 16 now write 21 MB. They wrote 33 with mixed packs, and write 31 with lifetimes but no patches.

## What it costs

- There are more packs: 58 after 30 mornings. Reading their filters is 8% of a late morning, and the query of 20 species went from 2.3 s to 2.5.
- A write has three drafts, each with its own buffers and its own limit on chunks. An early morning's memory rose from about 125 MB to 140, and the worst case for the drafts is three times what it was.
- The worst folder in `.ci/folder-size` is 137% of a fresh clone, where it was 135%.

## What stands in the way

A late morning writes about 265 MB with no cleanup, so the aim of 330 leaves 65 for copying, where it takes over twice that.
The bound on the folder's size sets this, since middling packs must be emptied while some three fifths of them live. By arithmetic, letting brief packs wait longer only moves the copying to the middling ones.
