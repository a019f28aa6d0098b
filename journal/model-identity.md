# The model learns that a row has an ID

Rows now carry their identity, and the merge goes by ten rules. The model had to learn them from the rules alone, and stay as strict about wrong values.
It had also missed all seven known wrong values of the merge in sweeps of 100,000 stories, so it needed new stories as much as new rules.

## What is a row's ID in the model

Each row already had a name in a cell, and the model already judged by that. I weighed three ways.

| option | result |
| --- | --- |
| A new name wherever the rules give a new ID, copies by a query included | Not built. After a renumbering copy the model would see unrelated rows, so a site that an answer leaves twice would pass. That is M56. |
| Names as before, and a list of excuses for replaced rows | Not built. `REPLACE` beside a deletion needs an excuse, and each excuse is a case. |
| A new name for each typed row, and the same name for a query's copy | Taken. |

So one rule went: a row that is deleted and inserted under its key in one commit is no longer joined with the old one. It stays only for imports by key, and for commits of older releases.
`reenter` now writes a new name, so any clean merge of it with an edit fails. Before, either result passed.

A copy that keeps its name asks more than the ten rules say. Read by the letter, Ann's renumbering copy and Bob's deletion both end the row, nothing clashes, and the row is back. The merge was given the wider rule before it was written.

The model also reads the product's own ID of each row, and demands in every version that it is one which a statement gave to that name. That found every place that dropped a mark with a story of two or three steps: 102 of the first 300 stories failed so, in answers and imports.
Without it a lost mark shows only if somebody else edits that row later.

My first version took the ID just after the statement. A row that is inserted and moved in one commit gets its first key from the commit, so it now reads that.

## Reaching the known wrong values

Each of these stories but one fails on the merge of 0.4.0.

| bug | what the model lacked | story |
| --- | --- | --- |
| R105 | a demand: a kept parent has the children that only its cascade took | `survey deletes; ann edit site1; ann sync; bob delete site1; bob sync; end: all-ours` |
| M54 | `remake` | `office remake sites; office rename sites; office sync; ann edit site1; ann pull: all-ours` |
| M56 | `reload`, a refill in two commits | `office reload sites; office sync; bob edit site1; end: all-theirs` |
| M90 | `watch`, and the new rule | `office edit site2 w; office sync; ann watch delete site2, insert site2` |
| R96 | `--release`, and `halved` for a child that first got that parent | `survey deletes; ann edit site2; ann sync; bob rehome sample1 2, delete site2; bob upgrade; bob sync; office reject 1`, from 0.3.0 |
| R100 | `--release`, `purge` and `loose` | `survey loose; ann edit site1; ann sync; bob purge site1; bob upgrade; bob sync; office reject 1`, from 0.3.0 |
| M68 | `derive`, and the answer `cells` | `office derive site3; office delete site2; office sync; bob insert site3; end: cells` |

M68's story passes on 0.4.0. That bug needs a copy with all of a row's cells, and no two of the model's rows may share a value. The story only guards the new merge against a tangle there, and the fault script holds the rest.

With the new stories, 30 of 1,500 seeds failed on the old merge.

## The two open stories

Both were the model's mistake. In each, somebody reverts a value that the laptop no longer shows, because it is held or was overwritten. The event said that the value was gone and put nothing in its place, which the model read as the emptying of a cell.
Such a withdrawal is now traced, and is no emptying.

## What it found in the new merge

| harm | cause |
| --- | --- |
| a row twice | A rule held the rows that a refill had ended, and let its copies land. |
| a table twice, counts lost | A rebuild in the commit that renamed its table or column took no ID. |
| a row gone | A tangle took in a child's copy, and not the row that it was copied from. |
| a row twice | A row that came back met the other side's copy of it. |
| a row twice | One ID was under two hidden keys, after a table had lost its key. These were old stories of `found.txt`. |
| a decision dropped | An answer to a tangle no longer noted its keys. Old stories too. |
| another parent | A held swap of parents met a new child whose table's key had a new type. |
| damaged data | An answer put a row in the layout of another key. |

One wrong guess of mine nearly hid the third. A tangle showed a copied sample on one side only, and the answer took the other. I called that "gone because the answer said so", and excused it.
The next sweep's stories showed both sides having that sample, and nobody deleting it. I took the excuse out again.

Three failures were the model's own: a child that had been given another parent needn't come back, a child that one answer removes may return with its parent by the next, and a copy can be one row with another's insert.
Two things are not asked. A cascade whose foreign key the same commit dropped needn't be undone with its parent, as a deletion by hand needn't. And no query renumbers a row that two copies of a folder have each inserted.

## The cost of a story

A story takes about 0.09 s of CPU, and the profile is flat: a quarter in syncs, a fifth in making the survey, and under 3% in the model itself.
Keeping each laptop's state between commands took the calls of `DB.State` from 11% to under 3%. Copying a ready-made survey would spare up to a fifth. I didn't try it, since the product treats a copied folder differently.

## The sweeps

