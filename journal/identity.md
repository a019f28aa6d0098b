# Merging rows by identity

## The problem

Release 0.2.0 merged by key, and then repaired what a changed key had broken. Twelve of the merge's last 40 fixes were to that repair, and each involved a key that passed from one row to another. A swap had a conflict row for each key.
So an open merge could be half moved, and every answer had to move children again. Renumbering a site while a colleague added a sample there could commit the site twice.

The plan was to name rows by the recorded moves, merge by name, and ask once for each group of rows that a key ties together. It was expected to halve the code.

## Options

| option | verdict |
| --- | --- |
| An identity stored in every row | Not built. By the design's estimate it doubles a clone, and equal tables would no longer have equal trees. |
| Go on repairing by key | Each sweep of seeds had found another case. |
| Merge every row by identity | Not built. It would read all of our changes, and a lander's cost must follow the backlog alone. |
| Merge by key, then merge again by identity what a move may have misled | Kept (be207e8). A backlog that meets no move pays for a few look-ups. |
| No identities: every key that any move touched, with all its children, is taken from one side | Thought through, and not built. New children must follow a cascade, so the following would stay. And an answer about one species' code would discard every count under it. |

## It is right more often, and it is not smaller

These are the lines, without tests, of the files in `internal/data` that deal with moves, cascades and the answers to their conflicts.

| commit | lines |
| --- | --- |
| e862b83, the repair by key | 3,565 |
| be207e8, the first merge by identity | 4,109 |
| 924d780, after the model's sweeps | 5,302 |

The estimate left out three things. Finding the affected rows without reading our side takes about as many lines as judging them. An answer may be given after other answers or plain SQL have moved its rows again, so answers need the
trail too. And the old code was small partly because it was wrong: it knew nothing of reused keys, of references to a `UNIQUE` column that pass between rows, or of a key whose type changes.

What could go without harm did. That was the conflict rows for children that might become orphans (3c15fb2), the filling of defaults after the merge, and the base that was made up for a row which both sides had brought back.
Four features remain that are each several hundred lines: following a table's new key, finding the rows of a rebuilt table by content, values that don't fit a new type, and the guess at a row that was typed in again.
Without the first three a table would clash whole, and any answer would drop one side's work in it. Without the last, rows would double. So they stayed.

## What the model found

Each row is one kind of fault, and the rule that mended it. Most were silent.

| fault | rule |
| --- | --- |
| Both sides had one new row, and one corrected its key. It was there twice. | New rows of both sides that ever had the same key are a tangle. |
| A file's twin rows had a conflict each, and two answers kept both. | A table's twins are one tangle. |
| A key was deleted, and a held insert came to it later. An edit went to the new row. | A key is reused whichever of the two commits came first. |
| A key's type changed, and the moves under the old type were forgotten. | Trails convert their keys. |
| A table's key was changed and changed back, or the table was dropped and made again. | All the rows that such a side changed are one group. |
| A table was taken whole while its parents had swapped keys. | Its parents and children clash whole too, with one answer. |
| A child's reference read the same, but the key had passed to another parent. | Our changes to the children are read if theirs passed a key on. |
| A dropped column came back by key, and gave a moved row another's value. | It comes back along the trail. |
| A restore, or keeping ours, put an old row under a key that had been reused. | That is recorded as a replacement. |
| A file's new children were imported without a merge, since their own table was unchanged. | An import merges if a parent has changed. |
| A new column's default referred to a parent whose key the other side passed on. | `ADD COLUMN` refuses such a default, as SQLite does. |

Three of my own mends were wrong at first.

- A new identity for a table that loses its key told the merge that its hidden keys were new. But a table that was also renamed was then taken for another, and was there twice. Its columns are now marked as rebuilt instead.
- Refusing to pair two equal new rows that hold counts stopped `add` from doubling them, and made two curators who decide alike clash. They are paired, and `add` is not offered.
- Looking through our commits for changes of a table's key made a storm of additions to ten hot counts take 20.6 s, where it had taken 1.8 s. Those commits are now read once for a batch.

The sweeps below use only the features that bear on keys, moves, files and definitions. The model was being corrected meanwhile, so a few failures in each were its own.

| the code, at about | stories | failed |
| --- | --- | --- |
| da9e6b4 | 10,000 | 15 |
| a68a975 | 8,000 | 9 |
| 7c2fdeb | 20,000 | 8 |
| fd973ee | 30,000 | 7 |
| the build of 14:17, after that | 30,000 | 7 |

The rate falls, and each sweep still finds new kinds. Most of those now need a table's key to be changed more than once beside other work.

## Large rows

The rows that are merged by identity are held in memory. So were removed rows, as the keys of maps, while their duplicates and look-alikes were sought. With 200 rows of 3 MB, `tabletrail merge` had these peaks of resident memory:
2.5 GB for deletions against edits, 4.3 GB for moves against edits, 3.8 GB for the same moves on both sides, and 7.9 GB for a shift of all keys against one edit.

Look-alikes are now found by digests. A tracked row's large values wait in a tree that spills to the store, and the row holds a stand-in for each. A tangle is still one conflict that is read whole, so past 128 MB its table clashes whole instead.
Reading a tangle's rows lazily would lift that limit, and was not tried. The benchmarks of 0.4.0 (`git show 7b87ae2c:docs/benchmarks.md`) have the figures.

## Giving up on a table

Most of the stories that still failed had a table that lost its key or changed it twice. Making one group of the changed rows was not enough, since the other side's rows could be anywhere among them. Such a table now clashes whole if the other
side changed any of its rows (17ddf52). The step starts afresh for that, so that the conflict shows the tables as they are and not as they were converted. The group remains for a side that only gave the table children. So this added code, and removed none.

Three wider rules were tried, and taken back.

- A whole clash wherever the old and the new key disagree made a stale laptop's deletion clash with a table that had been given UUIDs. That is the usual migration.
- Taking a table's family along whenever a parent was deleted made two curators who decide alike clash.
- Guessing from the rows of a rebuilt table that its key had come and gone made ordinary rebuilds clash. The table now records the fact.

[A later decision](whole-tables.md) replaced these signs by one list of what must hold, and brought the second rule back.

## What came later

Answers to tangles were the largest group of what the model still found. [knots.md](knots.md) has the rule that replaced several of the mends above.

## The size of `internal/data`

The goal was 3,000 lines fewer than e862b83's 29,452. It is missed by far. These are lines without tests. At e862b83, `merge` also held the code of the folders that have no figure.

| folder | what it is for | e862b83 | a4e0015 | ef87fa1 |
| --- | --- | --- | --- | --- |
| `value` | cells, types and their encodings | 1,162 | 1,295 | 1,295 |
| `sqltext` | SQL as tokens | 565 | 569 | 569 |
| `table` | typed rows, indexes and constraints | 3,726 | 3,985 | 4,012 |
| `history` | commits, their edits, and walks through the index of history | 3,106 | 4,619 | 5,048 |
| `history/historytest` | made-up histories for tests | 86 | 86 | 86 |
| `lineage` | blame, and a row's past | 766 | 821 | 824 |
| `filestore` | the bytes of photos |  | 515 | 515 |
| `merge` | one step of a merge: cells, types, constraints, and whether the moves can be trusted | 9,831 | 2,675 | 2,950 |
| `merge/bases` | the base, also of several ancestors |  | 411 | 425 |
| `merge/counts` | the rule for counts |  | 1,339 | 1,369 |
| `merge/definitions` | tables, columns, keys and views |  | 1,947 | 2,044 |
| `merge/dispute` | decisions that meet |  | 845 | 1,222 |
| `merge/moves` | rows by identity |  | 3,695 | 4,357 |
| `merge/twins` | rows that two laptops took from one file |  | 498 | 511 |
| `merge/record` | conflict rows and resolutions, as they are stored | 1,005 | 1,284 | 1,466 |
| `merge/rowops` | operations on encoded rows | 577 | 652 | 651 |
| `merge/schemaops` | operations on definitions | 538 | 538 | 529 |
| `conflict` | answers, reviews of many, and telling authors | 5,466 | 5,832 | 7,016 |
| `split` | holding only the rows at fault | 2,109 | 2,465 | 2,834 |
| `rules` | a survey's rules and proved names | 515 | 985 | 1,054 |
| all | | 29,452 | 35,056 | 38,777 |

The folders from `value` to `filestore`, and `rules`, are no part of the merge. They grew with the index of history, photos and proved names. The rest grew mostly as the model found wrong answers, since a wider clash
needs a recorded fact and code that reads it.

Three searches for needless code found little.

- `deadcode` found one function that only tests call.
- The 60 largest pairs of repeated lines were blocks of imports, tests, and one pair of six lines. Reading found the loading of commits, the lenient converter and the finding of views written several times, and those are now written once.
- A run of most of the tests at 4b65aa5 reached 15,004 of 16,815 statements. Of the other 1,811, 1,218 only return an error. The root package's tests ended early in that run, so the rest is an upper bound.

So a real cut must remove a feature. The first five below were switched off in turn, and the 290 stories in `merge/testdata` were played. The cost of the others is reasoned, and not measured.

| feature | lines, about | stories that fail without it | what it would cost people |
| --- | --- | --- | --- |
| Following a table's new key | 690 | 11 | After a table gets UUIDs, each stale laptop's work in it clashes whole. In 1,500 random stories about definitions, 242 whole clashes became 409. |
| Finding a rebuilt table's rows by content | 90 | 2 | The same, for a table without a key. |
| Each side deletes one of two equal rows | 260 | 6 | Both rows go, unasked. |
| The guess at a row that was typed in again | 330 | 6 | The row is there twice, unasked. |
| Rows that two laptops took from one file | 550 | 0, since its tests import files | Every row of that file is there twice, unasked. |
| Values that don't fit a new type | 190 | | One `n/a` makes its table clash whole. |
| Repairing a view after an answer | 260 | | An answer can leave a broken view. |
| Merging in the other direction, and shelving large values | 240 | | A small change against a bulk load costs what the load does, and 200 large rows take gigabytes. |
| A review of many branches as one merge | 1,490 | | A curator opens each branch by itself. |
| Authors of conflict rows, and telling them the outcome | 1,190 | | Nobody learns whose values clash, or what became of theirs. |

Together those are about 5,300 lines, which is less than half of the gap. Release 0.2.0 promises nearly all of them, and three prevent silent wrong answers. So none was removed.

## The first option after all

The identity in every row, which the table of options turns down, has since replaced all this. Rows can share a mark, so it doesn't double a clone. See [row-marks.md](row-marks.md) and [merge-by-id.md](merge-by-id.md).
