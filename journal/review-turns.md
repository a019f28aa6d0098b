# Each turn of a review is a merge of one

This replaces "When an answer's conflict has changed" and "No shortcuts" in [review-of-many.md](review-of-many.md). Times are from a shared 32-core machine at a load of 50 to 95.

## The problem

The model still found reviews of many that ended otherwise than one at a time: 7 of its 37 open stories, and an eighth that was the model's own mistake. All turns ran in one `Merger`, which showed each the open conflicts and the
answers of the earlier ones by special means. A statement's answers were also carried out one by one if only some still fitted, so half of a family of tables could be taken.

Every answer merged all branches again. That took 17 s with 3,000 of them, and made the outside check's curators time out.

## Options

| design | why not, or why |
| --- | --- |
| One `Merger`, with the known differences mended | Each sweep had found another. Not built |
| Land a real commit for each branch | A constraint that is mended by hand would leave an invalid commit in the history, and `undo`, the news and both checks expect one commit. Not built |
| Split the branches into independent groups | Independence needs every unique value, reference and look-alike row of every answer. A mistake there gives a wrong table. Not built |
| **A commit on the laptop after each turn, and a preview between full plays** | Chosen |

A turn starts from a commit of all before it, with the resolutions that a person's commit would have. The review's own commit has the last turn's tables. The earlier note feared the joining of their moves, which turned out to be one call of `moves.Rebase`.

Turns that only edit rows, each different ones, share a commit, as the syncs of a lander's batch do. That is the one place where equality rests on an argument: a turn reads in a commit only what was decided about its own rows. I expected a commit for each turn to miss
the target of 8 s, and did not measure that.

## Answers that are given again

| rule | what showed the need |
| --- | --- |
| If a turn's conflict rows are not those that a statement saw, only its answers to single cells and rows stand | Three stories took one table of a family, and not the other |
| Any other answer asks again if it changes a row that an earlier turn's answer changed unseen | Taking a foreign key's side brought back a site whose deletion had just been taken. Counting answers by table missed that, so the tables are now compared |
| Accepting a rule's rows is no reason to keep a later change out | Three stories kept a table that a later branch had dropped cleanly |
| The stamp of a conflict has its sides' keys | In a table that is all key, two different rows have the same cells |

At first a turn saw nothing of earlier open conflicts. Then only the first laptop that had written in a dropped column got a conflict row, and each answer uncovered the next. So those conflicts alone are still handed on. None is left once the earlier turns are settled.

## The preview

An answer to one cell or row is written straight to the tables if it keeps ours, or if no later turn is about that row. Otherwise the turns that are about it are played by themselves. The last answer plays all, and only that outcome can be committed.

I thought that this made a wrong preview harmless. It did not. The outside check found wrong values in 5 of 35 long storms:

- A preview left out a turn whose joined base differed in the row, and so showed the row again after its answer. The curator answered again, and the full play then used the first answer. Now the last one counts (49b91580).
- `ours` and `add` stood whatever the preview had shown. They now ask again if the true sides are others (49b91580).
- A turn is now also about each row that differs from its base (e938bcb3). On the review of one of those storms, the preview had differed from a full play after 2 of 36 answers, and then after none of 44.

| | before | after |
| --- | --- | --- |
| one answer among 3,000 branches in an old survey | 17 s | 0.13 s |
| one answer among 28 tangled branches of a storm, if it keeps ours | a full play, 1 to 2.6 s | 1 ms |
| the same, if it changes a row that later branches touch | the same | 0.5 to 0.9 s |

The last row is still slow for a script of hundreds of statements. Putting the ripple off until its transaction ends would mend that, but the script would then read stale conflict rows. That was not built.

Two sweeps whose stories hardly ever review before their end, and then take one side throughout, had no difference from one at a time in 17,000 stories.

## The lander

A backlog that had gone on with held rows was joined with each such review, and merged anew after each join. Each merge then read every decision, and walked from each commit to each review's work. A profile of one storm had four fifths of the
splitting there. It is now joined with all of them first (a6e0c520), and the merges of one split share what they have read.

| `BenchmarkOvertaken`, ms | before | after |
| --- | --- | --- |
| 10 reviews overtaken | 28 | 10 |
| 40 | 365 | 49 |
| 160 | 6,534 | 365 |
| 10, after 1,000 other held syncs | 290 | 135 |

The last row still grows with the history since the backlog's base.

In that change I also left out those of our answers that were under other keys than theirs. A change that landed beside it compared answers across moves, and one story failed on `main` until the filter went (196f6588).

The split's own benchmark had doubled since e862b83, because each of its three trial merges listed our deleted keys again. They now share the list. Side by side, the median is 13.2 ms against 14.4 at e862b83.

## An earlier answer came back

Two of about 75 long storms at 6178154 committed a curator's earlier answer to a row, and not the last. The mend of 49b91580 had only hidden an answer that a later one replaced. When that later one stopped fitting, it was deleted, and the hidden one counted again.
A replaced answer is now deleted too.

A new property test gives 16 tangled branches single answers in any order, and compares `trail_resolutions` with the last of each. It failed on 1 of 3,000 seeds before, and on none of 9,000 after. That seed is now a test of its own.
The two storms were not played again, so it is only by their symptoms that they are this fault.

## A tangle's base among several branches

The model found a site that stayed while its sample went. Two branches were each tangled with a rebuild of the sites. One had deleted the site and got `ours`, and the other got `base`.
I took it for the first branch's cascade. In fact the second branch's base was older than the sample, so `base` deleted the row that `ours` had kept, in either order of the answers.

| option | result |
| --- | --- |
| Refuse `base` while another tangle over those rows is open | Not built. The sample is lost just the same if `ours` comes first |
| Let `base` spare a row that only ours has | Not built. That row's parent may be a copy which the answer removes |
| Refuse `base` for any tangle in a merge of several branches | Taken. Each branch has a base of its own, so the merge has no one base |

It also refuses `base` where the other branches have nothing to do with the tangle. Reviewed by itself, the branch still takes `base`, which deletes the sample and names it. So does `theirs` in any review.
