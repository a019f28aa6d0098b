# What comes back

**The rule.** An overruled deletion gives back what the deleting commit removed. That is in the commit's parent, and is merged with what the keeper has. It holds for a row, its children, a column and a table. It ends A1, A2, A5 and A19.

## What was tried

| option | what came of it |
| --- | --- |
| Take the newest deleting commit, and compare its parent with the base of the merge. | That was the first trial. A deleter who was behind then takes back what she had not heard of, and of two deleters one is ignored. So each deletion that stands is merged in, against its own base. |
| Take a held deletion as the one commit that writes it again. | `ours` then never brings in anything of the branch. But a count that was added and deleted in one sync was lost, and the stories' check that a split changes nothing for the curator failed. So the commits behind a hold are read. |
| Merge the whole parent commit into the keeper. | Not built. A key that was corrected before the deletion would clash in that merge, and hide the cells. |
| Give back earlier edits of a row that was typed in again. | `row-retyped-after-another-correction-is-doubled-by-ours` failed. That conflict row shows both rows, so the answer has turned the edits down. |
| Bring back only the children in the deleting commit's parent. | A child of two parents is missing there if the other went first, and so are counts that were deleted one commit before their visit. Both are sought too. |

`blame` names the writer of a value that came back, and not the merge. Counts go through package `counts`, so additions add up and a set count asks.

## The model

It now demands that a value which only an overruled deletion ended is back, and that a cascade's child is back whichever side was taken. The excuse for a parent that came from the base is gone.
It no longer calls such a value a fault. It doesn't demand what was written in a query's copy that a tangle's answer turns down, or the children of an original of which only the copy is kept: those deletions stand.

Four of 2,500 fresh seeds then failed. One was real: two inserts of one key didn't clash in a kept column. In three the new demands were wrong. They wanted a value that was overwritten before a file deleted its row, and one that a second answer had shown and dropped. And they refused an original that came back as it was shown.

The long tests of package `merge` found two more faults of the fix. A foreign key that the deleter never had brought children back. And a kept row's cell conflict was taken for one of the row that had had its key, so that `theirs` was refused.

## What stays

Rows from before format 5 may share IDs, so beside such work the keeper's rows come back, as they used to.
In a review, `ours` for a held deletion also gives back what that laptop wrote in the row before it. The conflict row shows that. An edit of a frozen row or a locked column [asks by itself](bugs/A70-kept-row-brought-a-guarded-edit.md).

Two of the next 2,000 seeds failed, and in both the answer gave just what its tangle showed.
In 6246 the model wanted a child back that the losing side had typed over ours, and had never deleted. It no longer demands a new row that the tangle showed for the losing side alone.
In 6315 somebody imported a file and deleted a site in one commit. The model took the file's later edits to follow that deletion, and so called the site a bystander. It now knows that a file has seen no edit by hand.
The excuse for an original that comes back as it was shown covered tables that clash whole too. It now covers only tangles.

Later seeds found three faults of the rule: [A71](bugs/A71-kept-site-took-a-swapped-code.md), [A72](bugs/A72-child-of-a-copy-stayed-gone.md) and [A73](bugs/A73-copies-came-back-beside-their-original.md).
In two more the model asked too much. In 704575 it wanted a value that was written only in a query's copy, whose own deletion nobody had overruled. In 706616 it wanted a sighting that an earlier answer had shown and typed over.
In 708461 it called a row a bystander in which each side had drawn its own UUID. [A74](bugs/A74-child-of-a-keyless-time-stayed-gone.md) and [A75](bugs/A75-copy-under-a-passing-key-doubled-a-row.md) were real.
In 721249 it wanted a child back whose parent had been restored without it, and deleted again. In 730459 it took a column of the sites for that of the samples.

## A sweep of 28,000 seeds

That sweep gave 25 different stories that failed, and four older seeds still did. We judged each by what its people did and were shown. Fifteen were faults of the product: A150 to A158 in [bugs](bugs). In twelve the model was wrong, and was corrected.

| seeds | what the model had wanted |
| --- | --- |
| 3103552, 3107380 | A value back with its row, though somebody had dropped its column. |
| 3114459 | A value back that a reload had replaced, by deleting its row in one commit and making it again in the next. |
| 3115364 | A sample to stay deleted, though its author's next commit deleted the site, and the foreign key has no action. |
| 3202284 | Samples to stay deleted that went with the row which had replaced their site, in that same commit. |
| 3200353, 3202231, 3202756, 3203500, 733802 | A child back that somebody had also deleted under another parent, though nobody overruled that. |
| 733229 | A row to be a bystander, though a rebuild had copied it in the commit that typed it. |
| 740355 | An addition to stay gone, because somebody who never had it typed an equal number and took that back. |

Two excuses were narrowed. A kept original may now lack only the values that were never committed under its ID. And a UUID ties only the rows that both sides show with different ones.

We also wrote an excuse for 3107504, and took it out again. The manual promises that a site whose deletion is turned down has its earlier corrections, so that is A158.

In three stories the tables look right, but we found no narrow correction of the model. They still fail, as do those of A156 and A158.

| seed | what the model wants |
| --- | --- |
| 708873 | `base` brings a site back, and a renumbering that had waited then merges cleanly. The model takes that answer to have overruled the waiting key too. |
| 3119156 | A curator turns down a branch's change to the sites, and then takes its whole tables in place of ours, as a conflict row shows. The model takes that side still to have the change. |
| 4101040 | Ann swaps two numbers, and swaps them back in a rebuild whose rows can't be traced. `theirs` overrules the rebuild, and the kept rows have her first swap, as the tangle shows. The model wants the numbers that both sides ended with. |
