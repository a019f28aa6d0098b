# A review of many is a series of reviews of one

**Partly replaced by [review-turns.md](review-turns.md).** Each turn now starts from a commit, and single answers are previewed.

Timings are from a shared 32-core machine whose load average was between 40 and 100, so differences under a half mean little.

## The problem

A review opened all waiting branches as one merge, and settled each conflict row on the final tables. But a row was made when its
branch was merged, and knew nothing of the branches after it. Three scripts showed what follows:

- Ann deletes a site that the office edited, and Bob adds a sample there. `resolve --ours` kept the site and deleted the sample, since the
  "ours" of Ann's conflict lacked it. With the names the other way round it was kept.
- Two laptops each add 1 to a row that was deleted. Both conflict rows offered 11, so they "agreed", and a count was lost.
- Taking Ann's table whole dropped Bob's count, and no row named Bob.

To see how wide this was, I wrote the comparison itself as a test: three laptops, random edits to tiny tables, every order of names,
all at once against one at a time. The old code (491664f) fails 31 of 100 histories. That is no list of cases to patch.

## Options

| design | why not |
| --- | --- |
| Settle each row as if its branch came last: "ours" is everyone else's work | It needs a version for each branch, which is invalid while others' conflicts are open and lacks the decisions so far. Counts and whole tables each need a merge of their own. Not built |
| Leave out a branch that touches another's conflict, and merge it when that is settled | Right by construction, and cheap. But that branch's other conflicts are hidden meanwhile, and `resolve --ours` would settle rows that nobody saw. Not built |
| Decide on the branch's own state, and merge that decision into the final tables | Two revivals of one row look like two inserts, so the counts clash. Not built |
| **Keep the answers, and play the branches again in turn** | Chosen |

The tables on show are only a preview. An answer is stored under its branch. Then the branches are merged again, and after each its answers
are carried out by the code that settles a merge of one. No decision meets later work, which is merged afterwards like any other, and
gets its own conflict row if it clashes. The table of decisions, and the code that made conflicts between them, went.

An earlier note rejected merging again, because it throws away what the curator did by hand. So those edits are carried over by one more three-way
merge, from the last outcome to the new one.

## When an answer's conflict has changed

An answer carries a digest of the "ours" that it was given against. Each of these rules came from a failing history or a wrong story.

| the conflict | then | because |
| --- | --- | --- |
| has another ours | it asks again, unless the answer keeps ours | Two "theirs" on one cell must not be decided by name. "Ours" used to mean the old value, so `--theirs` for one laptop and then `--ours` for the rest undid the first decision |
| is over a table or a constraint, and an earlier answer changed that table | it asks again | A definition's SQL is the same whatever its rows are. In 3 of 1,000 histories a whole table was taken over a row that had just been decided |
| no longer arises, and the answer turned the change down | the change is kept out | Otherwise `--base` for two laptops gives the second one's value, as it does one at a time. I had thought that plain equality with one at a time was enough |
| has another ours, which the answer equals, and an earlier branch's row there is open | it asks again | With `z`, `y` and `z` for one cell, the last answer was spent on the first's value, and `y` won |
| was caused by a decision | its answer waits for those of the turn's older conflicts | One of them removed a duplicate, but the `unique` row came first, and its `theirs` dropped the index |

Two differences from one at a time remain, and the test allows just these. A constraint that one branch breaks and a later one mends is no conflict.
And a later branch that did the same as ours doesn't ask again when the cell or row is decided against it. Its author is told.

## Cost

| 60 branches of 500 rows on 500,000, three runs, ms | open | `resolve --theirs` |
| --- | --- | --- |
| 60 cell conflicts, 56259ac | 74 to 101 | 18 to 25 |
| the same, now | 81 to 94 | 17 to 19 |
| and 10 delete conflicts, 56259ac | 144 to 182 | 19 to 26 |
| the same, playing the turns for every delete (the parent of eb43858) | 206 to 260 | 198 to 257 |
| the same, now | 162 to 207 | 17 to 21 |
| 400 branches, each with a delete conflict in a parent table, 56259ac | 357 to 390 | 24 to 34 |
| the same, with a snapshot for each turn (eb43858) | 959 to 1,023 | 32 to 48 |
| the same, now | 509 to 530 | 32 to 38 |

Playing the turns costs what opening did, so two kinds of answer skip it: a cell that no constraint ties to another, and a row that
concerns no other branch and breaks nothing. A statement with any other answer pays once. Opening is still slower where many branches have delete conflicts:
each turn looks for the children at stake, probably because that keeps their index open through the later branches' writes.

## Telling people

Reports could have been made where rows are put, but there are a dozen such places. Both are instead a comparison of tables, so a new way to settle
can't escape them. The curator's is taken around each statement. The authors' is taken at the commit, against every edit since the bases, because a conflict row has room
for one author a side. I first meant to note every row that changed, which is millions for a dropped table. Only rows that somebody wrote are noted.

## Does the test catch the faults?

| put back | histories that fail, of 100 |
| --- | --- |
| every answer on the final tables | 30 |
| equal rows agree, counts and all | 20 |
| only definitions on the final tables | 12 |
| only constraints on the final tables | 4 |
| a later branch's child listed under an earlier branch's delete | 5 |
| authors not told of rows taken along | 8 |
| one table left out of the curator's report | 48 |
| broken views and foreign keys not looked for | 5 |

The default 12 histories catch all but the last, which the stories catch. 1,500 pass.

Adding changes of key to the histories failed 10 of 1,000, and all the faults were mine. The edits by hand were carried over without the moves of
the outcome that they started from, so a count of 10 came out as 0. And a cell was taken for lone though a conflict under another key was about its row.
The shortcuts are where this design can still go wrong.

## What a merge must not leave behind

**Views.** Looking for dropped names in a view's text misses a column that reaches it through `SELECT *`, and a name that a new column makes ambiguous. So SQLite
compiles the views of the merged catalog, and only when that differs from both sides'. SQL lets one person break their own view, so one that a side has broken is no conflict.

**Rows too large.** Treating size as a constraint would reuse most code, but constraints leave the offending row in its table, and five photos would pass
the tree's own limit. The cells are held at ours instead, as in a cell conflict.

**Long index entries.** Refusing them would still leave old hosts that hold one, and merges that make one from two legal values. So they work. Cutting an entry and adding its
hash loses the order of values that start alike, and with it GROUP BY. They get their rank among those instead, which is rewritten when one comes or goes.
That is slow only for thousands of values that share their first 16 KB.

## No shortcuts

The answers that skipped their turn could differ from one at a time, and three of the five later fixes were to them. A value that equalled ours was also taken for keeping it, so two equal sums counted once.
Every answer is now carried out in its turn (b3a07e8), and a constraint that a later branch mends is asked about all the same (747b123).

Two more went later. A turn without answers was opened only if its kind of conflict needed that; now each turn that clashes is (2712ab9). And a cell's `ours` showed what later branches had made of it.
That went by key, so after a later answer it could show another row, and the model then added a count to itself. It now shows what the cell has in its own turn (4851196).

`BenchmarkAnswers`, with one cell conflict on each branch and 500,000 rows, in ms. These are single runs on a busy machine.

| branches | | open | first answer | all but one of the others |
| --- | --- | --- | --- | --- |
| 60 | before 2712ab9 | 12 | 11 | 45 |
| 60 | after | 21 | 23 | 29 |
| 400 | before 2712ab9 | 90 | 52 | 216 |
| 400 | after | 293 | 261 | 269 |

Writing a real commit after each turn would make the two ways equal by construction. I worked it through, and didn't build it: the moves of those commits would have to be joined into the review's own, which took back most of the lines that it saved.
