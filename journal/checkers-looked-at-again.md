# Checkers that were loosened in haste

While the blunt rules for answers went in, several checkers were made to allow more. Each change was read again, switched off, and its stories were played. The verdicts are model-labelled.

| the change | verdict | now |
| --- | --- | --- |
| Refusals of `theirs` could be 20% and 5%, in place of 5%. | Loosened. No story ever took the way on that a refusal named. | The player takes it, and the limit is 5% again. |
| `neverLanded` let a held drop that is turned down take any value that ours lacked. | Loosened, and it hid a loss. | The product asks. The model allows that loss only if the conflict row told of it. |
| A revert's answers count as work on their rows. | A true correction. Two people answered one orphan in opposite ways, and the tangle showed every row that `ours` then took out. | Kept. |
| A copy's value yields to its original's. | A true correction. The tangle showed both values, and `ours` left the one that it showed as ours. | Kept. |
| The simulation's allowance for G60 compares addresses, and not names. | A true correction. The bug's cause, `rules.earlierWork`, compares addresses too. | Kept. |

## A drop that waits

Cy edits a site. Bob merges her work, drops that column, and syncs. The curator turns his drop down. 0.6.0 gave Cy's value back, and now it was gone with no word. So were Bob's own counts, if he had dropped their table.

| option | result |
| --- | --- |
| Allow only the dropper's own values to go, as the comment had said | Not built. His counts would still go unasked. |
| Merge the dropped version in again, as 0.6.0 did | Not built. That code followed no foreign key, and had five wrong answers. |
| Refuse `ours` | Not built. The only answer left would drop the landed table. |
| Name `revert` on `main` | Tried by hand. It asks about every cell that differs, with no base, so counts can't be added. |
| **Say so in the conflict row, and take only an answer that names it** | Chosen. A bulk `ours` passes it over. The way on reverts the drop on the review branch, and that merge is an ordinary one. |

Seed 1100021685 showed the like for a rule, on 0.6.0 too. There the model was wrong: to turn down a change of definition turns down all that branch's changes to the table, which the model allowed for every other column. The allowance holds only where the rule's conflict row names the definition or the table's drop. Any wider, it would excuse a correction that fails to come back when a deletion of rows is turned down.

## Taking the ways on

When `theirs` is refused in a review, and a revert or a branch is named, the player aborts, does that, and reviews again. A named revert that is refused fails the story. One that clashes and can't be carried out counts as a refusal, and so do those in pulls and merges.

A first version tried `theirs` in a dry run, and so missed the refusals that only follow from other answers. It also counted a bulk answer twice if that had settled some rows, which 0.6.0 did not.

| seeds 1 to 2,000 | answers of `theirs` that count as refused |
| --- | --- |
| before, in two sweeps of other seeds | 12.4% and 17.2% |
| now, in three plays | 3.4%, 3.4% and 3.7% |

Nearly all that remain are tangles over landed copies whose commits have typed work too, so that no revert is named.

| what it found | cure |
| --- | --- |
| A refusal named commits that were reverted already, and their reverts. | It then names none. |
| It named a refill that only an earlier branch of the same review had brought. | It names that branch, to be reviewed first. |
| It named a review that had dropped a table and deleted its parent, which can't go back alone. | It then names no revert, since the parent's table would take other work back. |
| A child in doubt came back under its old key, though both sides had its corrected one. The model had never reviewed those branches in turn. | The keeper's version is shown, unless the deleter's line had moved the row too. |

**What remains.** The revert of a refill can clash with later work on the copies, and refuse `theirs` in its turn. That was so in 2 of 3,000 stories. The refusal's other way, to make the changes again, still works.
