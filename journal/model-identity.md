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

So one rule went: a row that is deleted and inserted under its key in one commit is no longer joined with the old one. It stays only for commits of older releases.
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

I exempted two more, as beyond what the rules can know. A cascade whose foreign key the same commit dropped is not undone with its parent. And no query renumbers a row that two copies of a folder have each inserted, which leaves it twice.
A second reading, by a model that had not written this one, showed both to be wrong values all the same. Both are mended, and their exemptions are gone.
The sweeps below are blind to the first from 6a15a672 to ee8e3075, and to the second from b3c491ab to df6ffd90.

## The cost of a story

A story takes about 0.09 s of CPU, and the profile is flat: a quarter in syncs, a fifth in making the survey, and under 3% in the model itself.
Keeping each laptop's state between commands took the calls of `DB.State` from 11% to under 3%. Copying a ready-made survey would spare up to a fifth. I didn't try it, since the product treats a copied folder differently.

## The sweeps

The first rows are of a merge that was half built. The commits are those of the branch at the time.

| commit | stories | kind | failed |
| --- | --- | --- | --- |
| the old merge | 1,500 from 1 | plain | 30 |
| the old merge | 200 from 1 | from 0.4.0, without `identities` | 13, since the stories had no curator upgrade first |
| 0e030bb4 | 300 from 1 | plain | 120 |
| b797e548 | 600 from 1 | plain | 143 |
| d1cda7af | 1,000 from 1 | without files | 201 |
| c563d2f1 | 3,000 from 1 | without files | 7 |
| c563d2f1 | 10,000 from 3,001 | without files | 21 |
| 6a15a672 | 600 from 1 | from 0.4.0, without files | 2 |
| 10c6607c | 1,000 from 1 | about files | 115, since imports dropped marks |
| bbb0a97b | 4,000 from 13,001 | without files | 0 |
| bbb0a97b | 1,500 from 1 | about files | 0 |
| d7395edc | 3,000 from 1 | about files, with labels | 0 |
| 03441cb7 | 26,231 | `exhaust --deeper=-1` | 0 |
| c9c7684f | 2,000 from 1 | plain | 3 |
| c9c7684f | 400 from 1 | `actions`, `collations` and `pairs` | 1 |
| c9c7684f | 400 from 1 | from 0.4.0 | 2 |
| b3c491ab | 10,000 from 20,001 | plain | 3: a rejection that met an answer unasked, and two imports that gave a new ID |
| 2f61cebf | 3,000 from 1 | `rebuilds` and `statements` | 1: two decisions about a refill met in separate conflict rows |
| df6ffd90 | 24,124 from 100,000,001, cut short | plain | 2: that again, and such an import |
| 2be51ce2 | 14,219 from 200,000,001, cut short | plain | 4, which are below |
| eed2e1ef | 27,005 from 300,000,001, cut short | plain | 0 |
| 383e6065 | 70,288 from 310,000,001, cut short | plain | 8, which are below |
| b16c8e3f | 10,000 from 320,000,001 | about all five hard things | 8, which are below |
| 26851429 | 10,000 from 360,000,001 | about all five hard things | 5, which are below |
| 13e3db9c | 5,000 from 380,000,001 | about all five hard things | 1, which is below |
| 02b4e9b6 and 26851429 | from 340,000,001 and 370,000,001, both stopped early and uncounted | plain | 0 |

No sweep of 100,000 has yet been clean on this merge. The 27,005 clean stories were luck: the next sweep failed one story in 9,000.
One from 340,000,001 was cut off without a count, and had no failure by then.

## The shares of a sweep

A merge could pass by clashing everywhere. So a sweep prints these shares, and fails if one passes its limit.

| share | in a sweep of 100,000 | limit |
| --- | --- | --- |
| syncs that hold work | 16% | 20% |
| merges that clash | 31% | 40% |
| clashes that are about a whole table | 23% | 35% |
| the same, in stories that alter no table | 0% | 1% |
| answers of `theirs` that are refused | 0% | 5% |
| edits that are refused | 3% | 6% |
| imports, restores and reverts that are refused | 5% to 6% | 20% |
| `undo` and `review --reject` that are refused | 47% | 70% |
| facts that an answer has settled | 12% | 18% |
| facts that may be either way | 2.5% | 5% |

The last two count the facts that a story has touched, at its end. The other 86% must be just as people's edits left them.
The stories are made to clash, and often try to undo what is synced. So these shares say nothing about a real survey.

## What the late sweeps found

These were faults of the product.

| seed | harm | cause | state |
| --- | --- | --- | --- |
| 200009830 | a row twice | A copy was made one row with a typed insert, and a later answer brought its original back. | mended |
| 200008251 | another parent | A row that was replaced in an SQLite file kept its children. The model excused that by joining a file's rows by key, and failed only over a second import. I had taken it for the model's mistake. | mended, and the excuse is gone |
| several | a new ID | An SQLite file came back after its table had lost its key. A colleague's edit of another cell was then held. | refused |
| 320000086 | a row gone, or twice | A tangle's base lacked a row that both sides had renumbered. | mended |
| 320000212 | a decision dropped | One person kept a deleted row and then renumbered it, while another decided to delete it. | mended |
| 320002017, 320005075 | a row gone | A tangle brought a sample back without the jar that its cascade took. | mended |
| 310010058, 310013264 | one UUID in two rows | [A late default](late-defaults.md) was drawn from the key. | mended |
| 320007352 | sightings lost | A laptop recounted, and then pulled a new key for that row. Nothing looked for the recount under that key. | mended |
| 320006936, 320009146 | a row twice | A kept parent brings back a child that a query has copied. | mended |
| 310030643, 310058508 | a row twice | Both sides insert one row, and one renumbers it by a query. | mended |
| 310052612 | a row gone | An answer about `NOT NULL` deletes a query's copy, and its original stays gone. | mended |
| 360007872 | a row twice | Both sides' queries made the same copy of a parent. Its child was left out of their tangle, so `base` orphaned it, and the next answer brought the copy back. | mended |
| 360005422 | another parent | The base knew neither a child's reference nor a parent's code, and the two unknowns counted as equal. | mended |
| 360003897, 360007013 | `trail_held` lacked a row | A recount that ended level was sought under the merged key, and not under its own. | mended |
| 380001011 | another parent | A tangle brought back a sample and its jar. The sample's key followed a site that another answer had moved, and the jar's reference didn't. | mended |

For the recount I also tried a simpler rule, that it clashes with a new key as any edit does. That made a child clash for following its parent, and did nothing for a table's new key. So the recount is now sought through the base's moves, or by its ID.

These were the model's mistakes.

| seed | what happened | why that is right |
| --- | --- | --- |
| 200007296 | Ann and Bob insert one key, and Bob's deletion of his row is accepted in the same review. `ours` leaves no row. | The conflict rows show ours without the row, and one review at a time ends alike. The model had not joined the two inserts, since ours showed no name. |
| 200009503 | A curator who has a held deletion brings its row back in a pull, and the review leaves that. | She was asked about that very deletion. The model had read her answer as more waiting. |
| 310018619, 320006922 | A parent comes back without its children. | Their table was dropped. |
| 310012167 | One curator keeps a row, and another drops a column, with no clash. | The decisions are about different places, and both stand. |
| 310022944 | A cell's emptying merges with its column's drop. An answer then brings the column back with a new value. | The two had become one change, and the answer chose against it. |
| 360009415 | `base` brings back a site with its sample, but without one of that sample's jars. | That base never had the jar. Another answer had taken a side with it, and the model gave that one the credit for the sample. |

## The sweeps for 0.5.0

No seed was swept twice.

| commit | stories | kind | failed |
| --- | --- | --- | --- |
| d0fdf9c3 | 100,000 from 395,000,001 | plain | 4: two of the product, and two of the model |
| 8570291b | 100,000 from 397,000,001 | plain | 3: two of the product, and one of the model |
| d6aeceee | 10,000 from 400,000,001 | plain | 0 |
| 47c88003, with the model of 11a78d1c | 10,000 from 400,010,001 | plain | 0 |
| the same | 10,000 from 400,020,001 | about all five hard things | 2 of the product, which are below |
| c00b5b31 | 10,000 from 400,030,001 | plain | 0 |
| e45fddbf | 2,941 from 400,040,001, cut short | plain | 0 |

The product's first four are [mended](answers-by-id.md#four-stories-of-100000). The merge's author blamed the model for the other three, so I played each with the command line, and read what it printed. I agree about all three.

| seed | what a user sees | the model's correction |
| --- | --- | --- |
| 395011828 | The office accepts a site's replacement, which Bob rejects. Her sync is held, and the review asks. | It took the site and its replacement for two inserts of one key. A row of the common past is no longer joined so. |
| 395038179 | A curator keeps a sample whose site's deletion waits. `conflicts` says that the site would come back, `resolve` that it has, and its deleter is told. | A parent that comes back with a disputed child is now decided too. |
| 397076973 | `ours` for an orphan brings its parent back with a NULL, and prints `dropped from sites: v NOT NULL`. | An answer may lose that constraint if it brings back a row that breaks it. |

My first correction of the second let the site be there or not. A test that demanded it showed that, and now it must stay.
The third is the one new excuse. There `conflicts` names the parent beforehand, but not the constraint, which only the answer names.

The sweep about hard things found two faults of the product. Both still fail at c00b5b31, and did before the model's corrections.

| seed | harm | story |
| --- | --- | --- |
| 400025498 | An answer in a review of two branches panics, on a nil map in `Open.reader`. It has been mended since. | `survey child-key; bob recount sample1 taken, add site1; ann move site1 3, type sample1; cy upsert site1; end: all-theirs` |
| 400029757 | A jar's reference gets one column from each side, and so a parent that neither chose. | `survey child-key plots; ann rehome jar1 2; cy rehome jar1 3; bob rehome jar1 3; office delete sample3; cy move site1 3; end: add theirs` |

The aim of three clean sweeps of 100,000 was missed.
