# A row carries its identity

This replaces the record that [moves.md](moves.md), [refills.md](refills.md) and [revivals.md](revivals.md) describe. docs/inside/format.md has the bytes.

## The problem

Up to 0.4.0, which row is which was a fact about commits. Each had a tree of moves, and fields for refills, retyped rows and vacated keys.
So every hold, rejection, answer, revert, restore and undo had to keep that record right, and each one that forgot was a bug. That was 124 of the 738 bugs in the journal, and 13,600 lines.
Mending them didn't converge: a round that fixed 332 scripts still ended with six known ways to a wrong value from this root.

An identity inside the row is copied by whatever copies the row. Nothing can forget it, except code that decodes a row and encodes it again.

## What identity is

A prototype switched the old mechanisms off, and ran 387 fault scripts about merges and reviews that passed before.

| option | scripts that went wrong | open bugs that passed | verdict |
| --- | --- | --- | --- |
| The key and the recorded moves, as in Dolt | 34 | 6 | A sample silently changes parent if its site is deleted and the number is used again |
| The same, but a row that is inserted again is new | 25 | 7 | Safe only with the code that reads history, which was to go |
| A mark in the row | 7 | 10 | Taken. The seven were gaps of the prototype |

[identity.md](identity.md) had turned a stored identity down, since it would double a clone. That is true of a random ID for each row, and not of one that rows share.
These are a million rows, with the ID as a visible column.

| | laptop | host | a sync of 605 rows |
| --- | --- | --- | --- |
| no ID | 11.8 MB | 4.6 MB | 3,584 bytes |
| a random ID for each row | 21.8 MB | 12.4 MB | 8,330 bytes |
| the first key, and a birth that a commit's rows share | 14.1 MB | 5.0 MB | 3,607 bytes |

## The choices inside it

**Where the mark is.** The prototype hid it past the end of a slice of values, so that the 40 places which encode rows needn't change. Any copy of the slice lost it silently.
It is now a prefix with a tag that no cell has. Code that walks cells and hasn't heard of marks fails on the first marked row. The model checks in every version that each row has the ID that it was born with.

**One birth for each commit is not enough.** Insert 5, renumber it to 6, and insert 5 again: two rows have one ID. We considered a counter in the working set. Every writer would have had to raise it, and a copied folder would share it.
Births are drawn at random instead, and nothing is stored. A process goes on with one only while it has itself made every change since. So a writer that knows nothing of this costs a few bytes, and no wrong ID.

**Is a row older than the base?** A merge must tell a new row from one that a revert brought back. The head's height in the birth would have needed no look-up. But a stale laptop's new rows have a low height, and would have passed for old.
So a birth starts with four bytes that its commit lists, and the index of history finds that commit.

**Two inserts under one key.** The merge makes them one row. If it kept either birth, the other author's next edit would clash, if made before hearing of that merge. So a mark can hold several births, up to 16.

**A table's new key.** Laptops rebuild a commit by converting its parent's rows, so a conversion that wrote first keys would have changed the hash of old commits. A flag in the schema, which only format 5 sets, turns that on.

**An inserted row that equals the committed one** is that row, so that a plain rebuild merges. Deciding at the commit would have been simpler, but a rebuild followed by an `UPDATE` would then have replaced every row. It is decided at the `INSERT`.

**`hash`** must not see marks, and an old commit must give what it gave. It now works out the root that the tree would have without them, and stores nothing.

## What went wrong on the way

- **The first key leaked.** A row that was imported under a person's number, and got a pseudonym before the commit, kept that number in its mark. A commit now gives such a row its present key as its first.
  The search was a second diff, and made large scattered commits cost 25 s in place of 18. Writers that know they moved nothing now say so, and the commit skips it.
- **It leaked again by `restore`,** from a branch that was never shared. Giving such a row a new ID would have made it a second row once that branch was merged, so the restore is refused.
  Five more stories of restoring from such a branch, with new, swapped and replaced rows beside a colleague's edits, paired no wrong rows. `revert` takes only the branch's own commits.
- **Rows without a key were matched one by one.** A rebuild with `SELECT n * 2` made 10 into 20, which then took the old 20's ID, and a colleague's note. Two rows that traded values before a rebuild did the same. Now all the committed rows must come back, or none does, and in their order unless they were copied unedited.
- **A rebuild took its IDs from the committed table.** After a rename in the same commit, it then looked like a new table, or lost a column. The working set now remembers the table as it was dropped.
- **Undo made old work look new.** A commit of 0.4.0 that was undone and committed again had format 5's stamp, and rows without marks. Such a commit now says so, and merges doubt the tables in which it may have passed keys on.
- **Two first loads have the same IDs.** Without marks, site 1 of any table is the same row. If one table took another's name by renames, or two sides each made it, a note landed on a stranger's row.
  Marking first loads would have ended that for a quarter more bytes, but not for the tables of earlier releases. A merge now doubts unmarked rows where the table's ID differs from the base's, and a table that two sides made gets a third ID.
- **A photo was sent again.** Marks made edits look larger, so a commit chose to hold its table whole. They pack to almost nothing, and no longer count there.

## What it costs

Each pair is 0.4.0 and then this design, on a million rows of five small columns, with a folder as the host. Times are seconds of CPU, the median of three alternating runs on a busy machine.
The worst run was within 8% of the median, apart from times under 0.3 s. Both builds gave the same `hash` in every case.

| | a first load, without marks | one import into a committed table | 100 commits of 10,000 rows, in runs of 50 keys |
| --- | --- | --- | --- |
| a fresh clone | 12.8; 12.8 MB | 12.9; 16.0 MB | 30.5; 35.7 MB |
| the host | 3.30; 3.30 MB | 3.30; 3.31 MB | 3.34; 3.35 MB |
| a sync of 605 new rows | 2,652; 2,662 bytes | 2,652; 2,664 bytes | 2,667; 2,681 bytes |
| a sync of 605 scattered edits | 4,076; 4,078 bytes | 4,061; 4,102 bytes | 4,056; 5,055 bytes |
| import, or the inserts | 1.61; 1.35 | 1.46; 1.57 | 16.0; 16.7 |
| commit | 0.02; 0.21 | 0.02; 0.22 | 6.9; 7.7 |
| `hash` | 0.01; 0.09 | 0.02; 0.36 | 0.02; 0.38 |
| the sync that sends it all | 0.78; 0.84 | 0.82; 1.02 | 1.22; 1.42 |
| catching up with it | 0.25; 0.23 | 0.24; 0.26 | 0.99; 1.09 |
| a query that reads every row | 0.23; 0.22 | 0.24; 0.26 | 0.23; 0.26 |

Import was rewritten at the same time, so its row says little about marks. The commit after an import is the search for moved rows.
With every key of the 100 commits drawn at random, in one run, a clone took 31.1 and 38.7 MB, and the commits 15.2 and 18.2 s.

We had expected syncs to cost nothing more, and that holds only for new rows. An edit carries its row's mark, so edits of rows from many commits pay for each birth that they touch.
That was 1,378 bytes for 100 births when each had eight random bytes. A commit's first birth now has only four, which leaves 1,000.
