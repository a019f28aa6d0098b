# Checks and viewers

## The problem

A model played a data manager on 0.6.0. A pocket mouse of 9,000 g, dated 2052, landed unasked. `CHECK` can only refuse, and can't read the species' limit. `frozen` ignores a new row that has no frozen parent, so a late visit landed in a closed season. A dashboard's account, which must be invited to an encrypted host, deleted 195 captures.

The aim was a rule that holds just the doubtful rows, that every machine decides alike, whose acceptance lasts, and of which ten cost the lander at most a fifth more.

## What a check may read

| option | why not |
| --- | --- |
| Any query or view | A sum or a join costs the table at each sync, and a region has only part of that. |
| The clock, for "not in the future" | Two landers would differ. A locked table can hold the latest day. |
| Only the row, as `CHECK` | A limit for each species is the first thing that anybody wants. |
| **The row, and single cells found by keys** | Chosen. The names are bound in Go, and the rest is compiled as a `CHECK` over those cells, so its refusals come for free. |

A region has every ancestor of its rows and every shared table, so only a `SELECT` into a divided table needs refusing. That is asked at each commit, since a new foreign key can divide a table later.

## What makes an acceptance last

Storing acceptances would need a table, its merge and its regions. Instead a row is doubted only if the check reads something else for it than on the shared branch.

The first version compared all inputs, the parents' too. So a note on a capture would be held if the same sync changed its visit, though the visit's other captures were not. It also had to read every corrected row's ancestors. Now a cell of the row itself must differ as well. Both tests are needed: without the inputs, a renamed species would hold all its accepted mice.

`frozen` can't become a check, since it also guards old values, deletions and descendants. A season is closed by both.

## The lander's cost

A check must see the merge's result: two counts of 6 pass a limit of 10 only together. The first figures are from [the trial](checks-trial-merge.patch), for a backlog of 600 rows and ten checks on a table of a million.

| | ms for a backlog | added, as a share of the lander's 13 ms |
| --- | --- | --- |
| no rule | 2.2 | |
| a trial merge of each backlog, as for `frozen` | 7.7 | 42% |
| the checks once, on the merged batch | 4.2 | 15% |

I did not build the batch's way. Its verdict would depend on how syncs fall into batches, as when a curator raises a limit just after a heavy mouse. And one doubtful row would make the whole batch again.

Instead the table's editor notes what the merge writes, and the checks run on those rows, with no tree built. A sound sync keeps that merge. Only a doubted one goes the slow way, which stays the definition. The quick way may only say that there is surely nothing to find.

The later figures are the lander's CPU seconds in `lab fleet queue --scale 0.02 --laptops 200 --behind 100`, run in turn, with [a patch](checks-fleet.patch) that sets the rules. Both sides name a curator. The ten checks are on the four busy tables, and four look up parents, two of them over two hops. The machine's load was 70 to 130.

| step | no checks | ten | medians |
| --- | --- | --- | --- |
| Note the writes of a clean merge | 4.22, 4.33, 3.87 | 5.75, 5.79, 6.62 | +37% |
| Do so for clashing syncs too, by merging them again | 3.22, 3.48, 3.91, 3.07, 3.39 | 4.32, 5.02, 4.31, 4.39, 4.08 | +27% |
| Use the split's own trials, and skip edits of other cells | 4.14, 3.67, 2.88, 3.98, 3.52, 3.91, 4.51 | 5.06, 4.47, 4.30, 4.25, 5.15, 3.98, 4.23 | +10% |

The last row is noisy: its means differ by 18%, and its pairs by −6% to 49%. Load moves a share within one run much less. In two profiles the checks and the noting took 16% and 21% of what the rest did. **So the cost is about a fifth, and not surely under it.** The last step's two changes were not timed apart.

My wrong guess was that evaluating rows would be the cost. One sync in twenty clashed, and each trial of its split built every table that the batch had changed. What is left is about a third each for SQLite, for the parents, and for finding each row's old version. A merge that passed the old row along would save the last.

On a laptop, one check with a lookup added 1.4 s of CPU to an import of a million rows, which took 4.3 s. An edit of one row in that table took 0.04 s with its warning.

## Renames and drops

The trial refused any commit that broke a check's names. Now a check follows renames, by what each name was bound to. One that another curator's rename has left behind is followed from the catalog that it was set for, as locks are. If its column has gone, it holds its table's changed rows until it is set again. If its table has gone it holds nothing, and `rule check` says so. Holding every table then, as `frozen` does, would stop a survey for a rule that guards no old data.

## Viewers

Only work by a suspect counts, as for the other rules, so a forged mark of a lander excuses nothing where names are proved. Unlike the others, the rule holds with no curator named: a dashboard that is told to be a viewer and can still delete would be a bad default. So nobody may make herself one.

Her laptop goes by the last `main` that it has fetched, and not by its head. Otherwise she could not commit, and so not sync, after being made a member again.

No laptop warns afterwards if a changed lander lets a doubtful row or a viewer's work through, as it does for a locked table. A doubt depends on the order of syncs, which a move of `main` doesn't show.
