# C2. A tangled review outlasts the limits of a long storm

This is partly mended, and stays open.

**Found by** the first pass of testing, a model.

**How it showed.** Long storms ended with "two minutes were not enough", or with a script of answers that ran for over three minutes.
Times here are of CPU, on a shared machine of 32 cores at a load of 150 to 290, each taken once.

## What was mended

Each of these read the same thing again and again. No change alters a result: the 459 merges and splits of two storms gave the same tables, conflict rows and commits before and after, and so did 53 answers to a review of 75 branches.

| cause | fix | before | after |
| --- | --- | --- | --- |
| To see whether a sync writes over held rows, the lander read all of its commits again for each review that waited, and made each of its merges again. This came with the fixes since 0.3.0. | A merge is made again once. Only the tables in which something is held, or was settled, are read. | 6.5 and 9.4 s for two syncs of a crew | 0.4 and 0.5 s |
| `status` and each `sync` count the rows that wait. That merged a branch several times, and read its answers again for each table and each rejection. | Those merges share what they read, and answers are read once. | 10.2 s beside 53 branches | 5.8 s |
| Each turn of a review built the tables of a split's commit again, and walked from each review to each rejection. | Both are remembered. | 35.8 s for 53 answers | 30.4 s |
| A merge asked whether one review had the other's work, for each row that both had settled. | It asks once. | 7.7 s of 35 for four answers | 5.2 s, with no gain in the whole |
| A turn kept every conflict row once for each statement that it had replayed. | It keeps only their places. | 2.5 GB | not measured |

`TestALoadIsNotReadAgainForEachReviewThatWaits` shows the first. It counted 24,531 chunks before, and 377 after.

## What stays open

An answer other than `ours`, to a row that a later branch touches too, merges every branch again. That takes about 1.3 s with 75 tangled branches, and 6 to 12 s where 43,000 conflict rows are open.
A script of one statement for each row pays it for each statement, which ended the storms 21002 and 21007. `TestAnAnswerReadsOnlyTheBranchesThatTouchItsRow` counts that, and is expected to fail.

The profile of one such play is flat: `dispute.Mark` has a fifth to a third of it, spread over several parts, and `moves.usesIn` a tenth at most. So only fewer or shorter plays would help.

| idea | why it was not built |
| --- | --- |
| Play only the turns about that row | That was [R9](R9-review-asks-for-ever.md). |
| Go on from the last commit before the answer's turn | It saves half on average, and nothing for the first branch. It would have to store all that the series knows. |
| Put off the later turns until somebody reads their rows | A play also spends the answers that no longer fit. With fewer plays, other answers could stand. |
