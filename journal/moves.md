# Rows that change their keys, and tables that are rebuilt

**Replaced by [row-marks.md](row-marks.md).** This is how it was up to 0.4.0.

[identity.md](identity.md) came between. The merge by key with repairs afterwards, and its conflict for each key of a swap, are gone.

A row is found by its key, so a changed key looks like one row deleted and another added. Format 1 guessed the link at merge time: a new row
that differs from a gone one in one key column. Five scripts showed the guess failing both ways, mostly with exit 0. Two people who each corrected
a species and added to its count got two rows. Two unrelated sightings became one. A rebuild brought back a removed value, or doubled a table
without a key. After a recode, `resolve --ours` deleted new observations. Timings are from a shared 32-core machine at a load of 35 to 75.

## Where the record lives

| option | why not, or why |
| --- | --- |
| a lasting identity in every moved row | Needs no walk through history. But it changes the snapshot's hash, grows for ever, and costs every delete a lookup. Not built |
| a list of old and new keys for each commit | Must be read whole: a 600-row backlog would pay for a recode of a million |
| a tree for each commit, with an entry at both keys (kept) | A key is looked up. The entry at the new key says that whatever was there has been replaced, which `UPDATE OR REPLACE` and swaps need |

The root rides in the snapshot, outside its hash, so savepoints, rollbacks and the page's edits needed no code. Deletes are not recorded: a trail
that ends where there is no row means a delete. Each commit counts its ancestors that have moves. Equal counts in base and side mean no walk, which
keeps the storm's merge as it was.

## What a merge commit records

My first design recorded only what the merge itself did, and joined the parents' trails when reading, by ancestry. It saved storing a move twice. It
needed a second kind of entry for turned-down moves, and I could not make those compose: after a swap, "the row that a parent has at A" is two rows.
Now a merge repeats the moves that it takes, relative to one parent. Those parents make a tree, one route leads from any base to any side, and the
reader lost its ancestry tests. A merge that is made in the other direction starts from the second parent, so pulling a recode copies nothing.

One hole was left: a merge that turns a move down has nothing to record, so its count equalled its base's and the route was skipped. Seven of 3,000 random
histories failed before such merges counted, and 4 of 4,000 after.

## Knots and tangles

Most moves still merge key by key. Only where both sides touched a key on a trail are the keys that moves tie to it merged row by row.

A conflict row shows one row under up to three keys. That fails for a swap: taking one row back overwrites the other. I considered exchanging the two
rows, which is wrong for a shift (`id = id + 1`), and merging the edit into the moved row, which picks a side. So such a tangle has one conflict for each
key. Children are the hard part. They follow their parent to where the tables hold it, and each decision exchanges the children of two keys. Tangles
were first cut into conflicts before their rows had followed, and counts then ended under the wrong species with no conflict left.

A recount of a row that a cascade moved is a conflict, like any move against an edit. It could merge, but a recode is sometimes a re-identification.

## What is still guessed

A delete and an insert say nothing, and format 1 has nothing else. The guess now only ever makes a conflict, and `both` undoes it. It was narrowed twice:

- A row that came in another commit than the delete is another row.
- With a recode against 121 new observations and one delete, the guess named one of 60 equal new rows, and `resolve --ours` left 170 of 171. If the row
  clashes anyway and more rows like it were added than removed, none is named.

It was also widened: if both sides typed a row in again under another last key column, the cells may differ. For any key column, every new
sample with the same species would match.

## Rebuilds

I first planned a list of earlier identities in the catalog. But conflicts are matched to a catalog one table at a time, and a backup would then pass
for its source. Instead the copy inherits: column identities and hidden keys during `INSERT … SELECT`, and the table's when the source is dropped or loses
its name. History and the merge then see `ALTER` and edits, and needed no change. What went wrong on the way:

- A rebuild that changed nothing had nothing to commit, and two rebuilds that each converted a `COUNTER` added up. A column now also keeps the identity that it was made with.
- Kept hidden keys would undo an `ORDER BY`. Such rows get new ones, as moves, and a hidden key's move is no change.
- Rows that two people copy into a shared table must stay two, so keys are kept only when the copy or the source is uncommitted.

Where rows can't be traced, pairing the leftovers by their order was rejected: one wrong pair loses a row and doubles another. The table is one conflict.

## Cost

A million rows, of which 250,000 move. Two runs each, through the command line, in seconds.

| | format 1 | an editor's put for each entry | a sorted list, built beside the rows (kept) |
| --- | --- | --- | --- |
| `UPDATE` of keys | 0.68 to 0.95 | 0.96, 1.08 | 0.82, 0.87 |
| the same by cascade | 1.5 to 1.9 | 1.9, 2.3 | 1.9, 2.0 |
| a backlog pulls the recode | 0.21 to 0.37 | 0.09, 0.15 | 0.12, 0.15 |
| the recode takes a backlog | 0.03 to 0.06 | 0.04, 0.06 | 0.03, 0.05 |
| two large sets of moves | 0.6 to 1.1 | 2.7, 3.1 | 1.6, 1.7 |
| the same recode on both sides | 2.1 to 2.3 | 7.0, 7.3 | 3.8, 4.2 |

The last two rows are the price: those merges repeat every move, and the last holds all its rows in memory. `BenchmarkRecode` times the merges.

Copying 500,000 rows without a key took 0.75 to 0.92 s against 0.72 to 0.90. With `ORDER BY` it took 1.8 to 1.9 against 1.1 to 1.3, since every row moves.
Tracing a keyed copy cost a fifth, until it was left out where the key is copied as it is. In a profile of `BenchmarkFleet`, whose backlogs move
nothing, the search for moves had no sample. Two merges without moves now read our side's changes to one table: a delete in a table
without a key, to find its twin, and new children of a `UNIQUE` code that cascades.

## The random test

Every row has a tag, so the model needs no keys. No tag may be there twice, no value may land in another row, each count must stay with its species, and
with one base the result must be that of a merge by tags. It failed 54 of its first 300 histories, partly for its own mistake about swaps. With faults put back:

| fault | of 100 histories fail | of the 12 that run by default |
| --- | --- | --- |
| `UPDATE` records no move | 53 | 5 |
| children don't follow | 36 | 3 |
| a rebuild keeps no hidden keys | 44 | 8 |
| a renamed column inherits nothing | 52 | 9 |
| a rebuilt table inherits nothing | 60 | 10 |
| a restore records no move | 7 | 1 |
| a merge repeats no moves | 26 | 1 |
| a decision leaves the children behind | 12 | 2 |

It never deletes and retypes a row, or gives two rows one key. `testdata/moves.story` has those, with model-labelled answers.

Of 4,000 histories, two still fail (seeds 1473 and 3624), each with one conflict row more than the model expects. In both, a swap was
involved and each side had settled another clash over the same row. The base that stands for both decisions is then disputed there.

## What thousands of seeds found

CI plays 12 seeds of each property test. At 2,000 to 9,000 they gave more wrong answers, each about once in 3,000 histories, and each where two features meet.

| met | fault | now |
| --- | --- | --- |
| a change of type, and a move | a value that no longer fits was looked for by key, and written into whichever row had come there | it is followed with its row, and counts as an edit even if `001` is misread as the `1` that was there |
| parents that swap keys, and children in conflict | a child stayed with the wrong parent, or was deleted by another's decision | children follow all at once, and a decision removes only our row |
| a restore of one table, undone on both sides | patches for that table and for all ran in the wrong order, and a count was dropped | such a table gets a plan of its own |
| a table left out of a review's turn | its orphans lost their conflict rows | broken constraints stay until they are checked again |
| a deleted row, brought back on both sides | under two keys it was two new rows | the moves lead back to one key, and they clash |
| a copied count, and a decision | the acts said that the copy was gone, the decision had kept it, and the original was added again | that cell clashes |

A test aimed at one such pair failed in about one seed of 20 to 100, and showed three more faults behind the first. More seeds find a pair; only a narrow test empties it.

## Two holes in the record

A table that a merge took whole had no moves: a new one, one that came back from a drop, or one taken in a `schema` conflict. If its rows had swapped keys, a third
laptop's count went to the wrong row, with exit 0. No random test showed that. I found it by asking why one history clashed in one direction only. Such a table's
moves are now retraced, as a restore's are.

A key that a row only passes through has no entry. Over two commits it has, and that ends the trail of the row that was there before. A review of many is one
commit that stands for several, so it followed a trail that one at a time had ended. I first kept the entry everywhere. One history of 2,000 then had a row twice, where
it had had a conflict row before. Now the entry is kept only between a review's turns.

A row that a decision replaced, and that a later one brings back, has no move that leads to it. If a third branch moved it, taking theirs there too left it twice.
A record can't mend that, since the trail ended commits ago. So where a trail ends and the other side changed the row, a new row with just its cells is taken for it,
and they clash. I meant to look only at keys that a decision was about, but a review's earlier decisions are in no commit yet. A row that was edited after it came
back is still a new row.

A merge repeats the move of a deleted row too, in case a decision brings it back. Once that move ended on a key where a child had followed its parent. Two merges
later the deleted row's trail led to that child, the two were shown as one row, and `ours` dropped the child. Such a move is now left out.
