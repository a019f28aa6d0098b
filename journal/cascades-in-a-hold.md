# Cascades in a hold

Ben deletes the weir, and its samples go by cascade. The deletion clashes and waits. If the samples' deletion lands meanwhile and the curator keeps the weir, the samples are gone, and nobody chose that.

## The problem

A split sees a sync's net change, which doesn't say why a child went. Ben may have moved it to the weir first, or entered the weir again, or dropped the foreign key afterwards.
0.4.0 worked the cause out: it followed each child through each commit, marked tables in which a row had changed parents, and redid that after an `undo`. That was 900 lines in five files, each added for a bug.
Two kinds of cascade still landed alone (R96, R100), and two kinds of deletion waited for nothing (R102, R108).

## Options

| option | result |
| --- | --- |
| Hold whole syncs | [Measured](held-rows.md) before: 10% to 61% of rows wait |
| Two rules that went by each row's parent | Both let a cascade land alone in the prototype |
| If an ended row waits, hold all changes to each table that a cascade wrote in | All four bugs end. Of the 40 scripts that have an `ON DELETE`, seven held more than they expect. In two of those a new sample waited, and was thrown away with the rejection |
| The same, but under `CASCADE` hold only the rows that the sync ended there | Taken. All four bugs end, and new and edited samples land |

The last is safe since `CASCADE` can do nothing but end rows, and a row's ID now says whether it has ended. `SET NULL` and `SET DEFAULT` can write in any row, a new one too, so there the whole table's changes wait.
Field 75 names the table and the action. No commit is read for its edits.

Before rows had IDs, `REPLACE` looked like an edit, which is where half of the old code came from. That is still so in a commit of 0.4.0. So if such a commit has a cascade, any changed row counts as ended.
A commit from before 0.4.0 records no cascades, so there every table counts as reached. If the survey has no foreign key that acts, new rows are spared: a held deletion of 0.2.0 had otherwise taken unrelated new rows with it.
That leaves one gap. A commit that old could add a key with `SET NULL`, enter a child, delete its parent and drop the key, and that child would land with its NULL.

## What it costs

A sample that Ben deleted by hand, at another site, now waits with the cascade. A rejection brings it back, and he must delete it again.

## Keeping the parent

Holding the samples is half of it. In the review their deletion merges cleanly, so an answer that keeps the weir must bring them back. That went by the foreign keys of the merged tables.
R105 was reported for a key that one sync adds and drops. It was wider: any key that either side dropped after the base lost its children, and so did a dropped column.

| option | result |
| --- | --- |
| Read the foreign keys of every catalog since the base | Not built. A key that comes and goes in one commit is in no catalog |
| Make both tables clash whole | Not built. A parent can come back through any new child of another table, so nearly every such sync would clash, and each answer throws one side's work away |
| Ask about each row that the side deleted from the children's table | Not built. It needs conflict rows for cells too, and asks about the samples of every other site |
| Let field 75 name both ends of the key | Taken. The answer follows the deleting side's records, and finds the children in the keeping side's own layout |

The second commit of a split repeats its work's records, so an answer reads only commits that have the field.
Older commits don't name the columns, so there every key counts that acts in their own or their parents' catalog. If a key came and went within one commit of 0.4.0, only its two tables are known. At first keeping the parent was refused if no declared key joined those, which missed a second key beside a declared one. Now the declared keys must account for each row that the commit deleted or emptied there, or the tables clash whole. A deletion by hand in that commit looks the same, and clashes too. Before 0.4.0 such a commit is just one that deletes both rows by hand.

A dropped table already clashed whole with the children's, and I first took that for enough. Two stories showed otherwise. It knew only the keeping side's foreign keys, so now it reads the same records.
And with several children or with grandchildren, the family could fall apart by the order of the tables' random IDs, so that one answer kept `sites` and another dropped the samples. Joining two families now renames all their members.

The model then found a jar that stayed deleted when a tangle brought its sample back. I blamed the answer, but the merge was at fault: the jar was in the tangle only if ours was the side that had replaced the site. Now it is there in both directions.

## Children that were deleted by hand

A kept parent got back every child that the other side had lost. So it undid Ben's deletion of a bad sample, even after the curator had accepted that by dropping its new jar.

| option | result |
| --- | --- |
| Call it the rule | A deletion that nobody contested would be undone, and only if it hadn't landed first |
| Read which commit deleted each child | Not built. `sync -m` makes one commit of a day's statements |
| Restore the children of the last version that had the parent | Not built. It loses a child that was moved to another parent, and went with that |
| Ask about each child in doubt | Not built. `resolve --ours` settles such a row unseen |
| Let field 75 list the children that the cascade reached | Taken. It costs 4 bytes a child |

The list has first keys, so a child that was moved or typed in again is still found. Where there is no list, all children come back: a row too many shows, and a lost one doesn't.
It showed only after the answer, or in a dry run. Now `conflicts` tries both sides and names what each would bring back, as the page's cards do. That costs two dry runs for a list that has a conflict over a whole row. With 4,000 deleted sites and 80,000 samples, the list then took 11.6 s instead of 0.07 s, and with 2,000 tangles 1.2 s instead of 0.09 s. So a list of over 100 such rows only points to `resolve --dry-run`.
I also weighed trusting our side's list in an import or a revert. But a parent that an earlier file deleted with its children has no list, so those would have stayed deleted.

A table that went through an export to a new name was there twice if an answer kept the dropped original. The file's labels name its table, so the import now records the copy as a query does. Clashing with every new table was not built, since keeping the old one would drop unrelated work.

## Rows that a query made

The model found a second leak once the old records were gone. `most-rows` held the rows that a refill had deleted, and let one of the rows that it inserted land. The merge's rule for refills only speaks of clashes.
So the split has its own: if a table lost rows and a query made some, and one of either kind waits, all the table's changes do.

## Rows that an answer can't put right

An answer finds children, and the rows of a broken constraint, by their IDs. A query's copy has a new one. So a kept parent got its children back beside their copies, and `theirs` for a `NOT NULL` deleted a copy whose original stayed gone.
A child whose column had been pointed at another table got a conflict row of its own, which `resolve --ours` then settled unseen. I expected that to put the child under the wrong parent. In fact it stayed deleted.

| option | result |
| --- | --- |
| Rescue nothing from a table that has copies | Not built. The children that did go by cascade would be lost |
| Refuse the answer | Not built. `ours` must always end a review |
| Ask about each child | That is what failed for the repointed column |
| Let the merge see what an answer may reach, and clash those tables whole | Taken. It costs nothing until a row or a constraint clashes |

It is coarse. A side that has inserted samples by a query and deleted a site with its samples makes the tables clash whole, if any `delete`, `tangle` or constraint conflict arises in them.

The model later found two more. An answer could put originals back that broke the copying side's `NOT NULL` or `UNIQUE`, and the next answer deleted them. I first clashed on any difference of constraints, which caught the usual rebuild that adds `NOT NULL`, so now that needs a tangled row without the value.
And a child that 0.4.0 had renumbered looked deleted, so its kept parent doubled it. Both clash whole.

## Moves

A split used to record which moves landed and which waited, and it read each commit's moves in case the net ones had been cut. Putting a row back copies its bytes, and so its ID. All of that is gone.

That coarse clash is I44, which `copied-children-beside-a-cascade-clash-whole` shows. I tried to do without it, now that an answer gives back what the deleting commit removed. That script then passed, and so did the eleven older ones about a query's copies.
But with `ON DELETE SET NULL`, and the refill and the deletion in one commit, the kept site's sample was there twice. So the clash stays. A second try spared it under `CASCADE`, where every insert came before the deleting commit. That doubled a sample whose site went between the refill's `INSERT` and its `DELETE`, and was undone too. `copies.story` has that case.
