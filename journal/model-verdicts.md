# The verdicts on the model's open stories, and on fresh seeds

This ends [M240](bugs/M240-stories-of-a-long-sweep.md). A model that had written none of the merge traced each story, so the verdicts are model-labelled. Every story named here but one is in `play/testdata/found.txt`.

## The problem

Fourteen stories failed on 0.6.0, and four more were found later. [The blunt rules for answers](answers-never-guess.md) and [for landed copies](landed-copies.md) ended eight of the fourteen and one of the four, and a correction of the model's `add` ended line 9. That left eight, and a sweep of fresh seeds added its own.

## Faults of the product

| story | cause | cure |
| --- | --- | --- |
| Line 10: two laptops import one export, and a row is doubled | A doubt names a row by the key that some work gave it. The base had that row under another key, so it got a stand-in with the same ID, and each of the two had its own `delete` conflict. | The doubt moves to the base's own version. There is one conflict row, with both keys. |
| Line 7, and the swap under `by-code`: at once differs from one at a time | A turn looked for rewritten places in the head from before the review. One at a time, that head has the earlier answers. | A turn looks in the commit that it starts from. See below. |
| Line 2: a spare column `u_dropped` | Two ancestors had each added `u`, and the joined base has the smaller ID. A side that had dropped just that one seemed to have a namesake. So it failed in 5 of 20 plays. | Columns that two ancestors added apart are no namesakes. |
| Seed 1100001609: an addition does not return with its row | The deleted version was sought by the row's present values in the former primary key, which had changed too. | It is also sought under the present key. |
| Seed 1100002565: a child's deletion lands without its parent's | One commit moved a sample to a site, and deleted both by hand. Its net change equals that of two unrelated deletions. | The deletion is recorded as a cascade's is, so it waits and is asked about. |

All five fail on 0.6.0.

For line 10, three other cures were weighed and not built:

- Looking only under the row's first key misses a row that had moved before the base.
- A scan of the base's table is sound, but would read all of it for each rejected deletion. The sides' changes are enough, since a row that both have left in place has no other key.
- Taking the ID from every such stand-in gives a tangle, but shows the row twice in its base. That is kept for a key about which a second doubt asks.

For seed 1100002565, holding every deletion in the child's table needs no record. But the review would then merge it unasked, and asking about all of them would make ordinary work clash. The record costs a look-up in the last commit for each deleted child, which was not timed. `DELETE FROM samples` with no condition reads no row, and so records none.

For line 7, a turn was made to look in the commit that it starts from. Both ways then asked the same, needless question. But after `base` for one branch, the next one's clash in that cell had no base, and `resolve --base` could not end an ordinary review. So that was taken back at first. Such a cell now shows its base in every turn but the first, and the cure is in again.

In the two stories, it was one at a time that asked needlessly. But the same gap also hid a loss, which no seed had shown. Ann's branch puts a cell back to "mud" with no clash there, and Bob's, whose base has "mud", writes "silt". At once, his value replaced hers unasked. `TestAReviewAsksAboutWhatAnEarlierBranchOfItPutBack` has that. A first try gave the base to every cell whose ours equals it, and so also to one in which two decisions meet. A story caught that.

## Faults of the model

The model recorded a commit's net change, and the first four mistakes below come from that. Each corrected rule has a test in `traces_test.go` of what it allows and of what it still refuses.

| story | the mistake | the rule now | effect |
| --- | --- | --- | --- |
| Line 13 | A reverted drop still counted as a deletion of the sample for its own sake. | If a revert leaves a row out only as an orphan, the reverted work has no more say about it. | The child may return with its parent, and must return or be asked about. |
| Two reverts under `plots` | Keeping ours in a revert changes nothing, so it was no work. A tangle between two such answers had only bystanders. | A revert's answers are work on their rows. | It allows more. |
| Seed 1100012918 | A column that one commit dropped and added again was no change. | It is new, and nobody else's drop removes it. | It must stay, where before it had to go. |
| A variant of seed 1100002565 | A parent that a child had only within a commit was no fact. | It is one. | The child may return there, and must return or be asked about. |
| `bob review 2` | A parent that came back for a child counted as chosen in every cell, against an edit that still waited. | It overrules only a deletion that waits. | The edit must land, where before it had to clash. |
| Seed 1100004340 | An original may come back as a tangle showed it, but the copy's value in the same cell counted as lost. | That value yields to the one that was shown. | It allows more. |

Two more were in the player, and changed no rule. For line 14, a copy of one table entered the other tables' rows as born again, so an old ID passed for the newest. For seed 1100004691, the rehearsal in SQL was refused an answer that `resolve --theirs` gave, so that went unrecorded.

Line 2 first looked like a doubled UUID. That was only the player, which reads two columns of one first name as one.

## The sweeps

Each batch had 2,000 seeds, from 1100000001 on, and none was played twice.

| first seed | kind | commit | failed |
| --- | --- | --- | --- |
| 1100000001 | plain | 6cf11303 | 1100001609, the product's |
| 1100002001 | actions, collations, pairs | 6cf11303 | 1100002565, the product's |
| 1100004001 | plain | 6cf11303 | 1100004340, the model's, and 1100004691, the player's |
| 1100006001 | births, queries, repeats, sums | 6cf11303 | none |
| 1100008001 | plain | 6cf11303 | none |
| 1100010001 | plain | 6cf11303 | none |
| 1100012001 | plain | 6cf11303 | 1100012918, the model's |
| 1100016001 | plain | 8e53c74f, which has the cures | 1100017561, the model's, and open |
| 1100018001 | plain | before the cures of Cav7 and M240 | none |
| 1100020001 | plain | the same | 1100021412, the product's, and 1100021685, [the model's](checkers-looked-at-again.md) |
| 1100022001 | plain | with those cures | none |
| 1100024001 | plain | just before 5de8d32a, whose player takes the ways on | none |
| 1100026001 | plain | the same | 1100026660 and 1100026715, the model's, and open |

The batch from 1100014001 was stopped early, with no failure, and is not counted. That makes 26,000, where 20,000 were planned.

In seed 1100017561 an answer accepts a row's new key. Its author, who has not heard of that, reverts the move and deletes the row. The row is kept, under its first key and with all its counts, as its conflict row shows. The model lets an unheard edit overtake an answer, but not once a deletion has hidden that edit. It fails on 0.6.0 too. The rule is not corrected, so the story is in `open.txt`.

The later batches found these:

- **1100021412.** A review could not be committed, with "damaged data", once its answers had given a tangled table another primary key. The notes for the authors read a key of the new form in the old table. They now convert it.
- **1100026715.** Ann and Cy each delete a sample, and Cy had given it a jar. Once Ann's deletion is turned down, the model wants the jar back, though Cy's deletion still waits. The jar comes back when that is turned down too, as a script showed. 0.6.0 fails a like story.
- **1100026660.** The office adds a column, reverts that, and reverts its revert after Bob has added the same. A revert of Bob's commit then leaves the column, which the office wants too. The model sees no change in the second revert, and so wants it gone. That is by reading the story, which fails on 0.6.0 too.

The model was not changed for the last two, which are in `open.txt`.

In the five plain batches at 6cf11303, 17.1% of syncs held work (6,358 of 37,201), as on 0.6.0. Refused answers of `theirs` rose from 1 in 53 to 1 in 7 (328 of 2,241), and all but five of those named a way on. No story ended with a review that could not be finished. The player then finished a refused one by taking the other side. It now [takes the way on](checkers-looked-at-again.md).
