# An answer never guesses

**An answer puts rows that a side has, or that a record names. Where it would have to guess, it asks, or it is refused and names the way on.**

## The problem

0.6.0 was released with ten known wrong answers about dropped tables and deleted parents: F209 to F212, A221, A154, A155, A159, I15 and A329. T149 was of their kind. In nearly all, an answer tried to rebuild from history what would have been, and history didn't say. Two rounds of fixes had each worked that out more finely, and each fix had lost a row somewhere else. All expected results here are model-labelled.

## Dropped tables and columns

A kept table was merged again with its dropped version, by private code that followed no foreign key.

| option | result |
| --- | --- |
| Mend that code | Not tried again. A220's fix there had caused F209 to F212. |
| Refuse to keep anything whose drop has landed ([the patch](answers-never-guess-every-drop-final.patch)) | It ends all five, and two more of the model's open stories. But it also refuses the plain case, in which one side drops a table and the other adds a row. |
| Refuse if any commit of the dropping side wrote there | It counts work that was turned down, and the branches before this one in a review. So `theirs` was refused for the second of two people who had written in one dropped column. It also missed a parent that was renumbered after the drop. |
| **Refuse if a version that was lost differs from what the keeper has heard of it, or a parent's key has changed** | Chosen. It compares tables, and not commits, so work that was turned down or taken back doesn't count. |

The refusal names `revert COMMIT --table NAME`. The revert and the next review are ordinary merges, which follow keys and add up counts. It costs whatever else that commit did in that table. A drop that only waited was at first turned down with `ours`, whatever went with it, and the model was taught to allow that. [That hid a loss](checkers-looked-at-again.md).

One loss was left that no refusal caught. A column was kept for one branch, and then a row for another, which had dropped the column. The row came back empty there. It now has the cell that it last shared with its deletion.

## Children

Which children went with a parent was inferred. Now a child comes back unasked only if every step that took it records that same loss. Any other is in doubt.

| what a child in doubt gets | result |
| --- | --- |
| A plain conflict row | A second `resolve --theirs` brought false samples back, and counted 30 mayflies twice (A50). |
| A guessed default side | A154 and A155 passed, but A100, A190, A193 and A196 lost rows. |
| **A conflict row that no sweep settles** | Chosen. |

The first version left such a child out of the tables even where it was ours. Its conflict row then showed no row on either side, and `ours` lost it. That showed only when the stories were played in both directions. The tables now hold ours meanwhile, as for any clash. It also asked twice about a child that had gone under two keys, and two answers doubled it.

Work from before row IDs doesn't say which children were cleared for a parent. They had stayed deleted without a word, and are now in doubt.

A child under the key of the keeper's new row (A329) may be a second count or the same one. Only a merge that sees both inserts can ask that, so keeping the parent is refused.

## A way on that lost work

At first each refusal named `revert COMMIT --table NAME`, and added that this takes back all else that the commit did there. But a sync commits a day's work at once, and a review commits many people's. Followed word for word, one refusal took out a new site and additions of 7 and 100 by two people, and another 600 counts. Neither asked, and no author was told.

| refusal | cure | what was not taken |
| --- | --- | --- |
| A dropped column | `revert --table TABLE.COLUMN` merges the commit's parent against that parent without the column, so nothing else goes back. | Recorded as a restore, it made `add` refuse the count in the next review. Naming no revert would have left no way to keep the column. |
| A parent with a taken key | The revert is named only if its commit just deleted one row and the rows under it, in those tables. | A revert of single rows would need a record of its own. |
| A refill | It is named only if its commits typed no row, and wrote no cell but keys and references, in those tables. | An edit of a copy in the same commit can't be told from the refill. The refusal says that all rows which the query or file made go. |

## A refusal in a bulk answer

In sweeps of the model, refused answers of `theirs` rose from 1 in 53 to 47 in 323. So one refusal may no longer stop a statement. Most are known beforehand, and cost nothing. The rest come when an answer is half carried out.

- A copy of the merge before each answer was not built, since each copy makes the next write copy its path in three trees. A statement keeps one for every 256 answers, and gives those again after a refusal.
- In a review of several branches, a refusal need not say which answer caused it, as when the outcome meets an edit by hand. The answers are then halved until it is found. Each try plays all turns, so k such refusals among n answers take about 2k log n plays. With 60 rows edited by hand among 7,100, in four branches, that had not ended after three minutes. So one play now finds all the edits that are in the way, and the answers in those very places are passed over together. Other refusals are still found by halving.

## Answers that changed other rows

Four scripts showed `resolve --ours` deleting a row that was just kept, or changing a cell that had no conflict row. Three had one root. Every answer in a review plays all turns again, and the second play differed from what had been shown.

`TestNoAnswerChangesARowThatItsConflictRowDidNotShow` was written to find the rest. Five stale laptops clash over three sites, and a curator answers in any order. With just the four scripts mended, 46 of its first 400 histories changed a row outside the conflict row. It found these causes:

| cause | cure |
| --- | --- |
| A preview kept a row without what an earlier turn had removed with it, or missed what a later turn brings back. | No preview in either case. |
| A question that followed from an answer was taken for a change that had been turned down. That forced a clash, which voided the answer that had kept the row. | A conflict records that it follows an answer. |
| If a turn's other questions had changed, all its answers that reach beyond one row were taken back. | They stand, unless they would settle a row that nobody has answered. |
| Turns that share a commit shared their log. So `ours` for one branch's edit of a sample kept that from coming back with its site for the next. | A turn reads only its own answers. |
| `ours` for a site gave a sample its reference back, and so let in a later deletion that had been turned down. | That deletion clashes again. Doing so for edits too turned down work that merges one at a time, so those still merge. |
| An orphan's conflict row stayed after a later answer had brought its parent back. | It goes. |

As a net for causes that were not found, `ours` in a cell or a row is refused if it would end a row unasked.

**A wrong guess.** Letting every answer stand broke a sweep: part of one raised a `unique` conflict that the rest would have mended, and the next round dropped the index. So part of a sweep stands only if it raises nothing.

**What remains.** An answer for an earlier branch can change what a later one clashes with. That asks again, and the rows that its answer had changed go back meanwhile. The test allows this only while a conflict row is open about that family of rows. 
**Seed 1923** was the one failure in its first 3,000 histories. An answer for the last branch gave a site its old key, and its samples followed. An answer for an earlier branch then changed one of those samples, which has the later one ask again. But it was only previewed, since the last branch's footprint lacked the rows that its answer had changed. So the question came back four answers later, in the middle of `resolve --ours`, which then deleted a sample as an orphan. A footprint now has those rows.

The fourth script was of another kind. A sample that a reload had put at another site was shown as deleted, and no side could bring it back. It is now no question if nothing else differs, and otherwise its conflict row shows both rows.
