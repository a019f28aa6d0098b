# Summaries over joins

Totals by site, over four tables of the survey, took 93 s in 0.6.0, where DuckDB took 1.2 s. No benchmark had such a query. SQLite joined on one core, from the sites down, by about five million seeks among UUIDs. The top 20 rows took 17 s, since every row crossed to SQLite's sorter.

The limit is one pass over the rows. Reading 18 million takes about 3 s of CPU, and the parents' 3 million another 1.5.

## Options

| option | totals by site, CPU | |
| --- | --- | --- |
| Make the join start from the samples | over 60 s | The seeks remain. |
| Write the query in stages: by sample, by visit, by site | 18 s | SQLite sorts 2.4 million rows, and each aggregate needs its own restating at each stage. |
| [A program for this one query](rollups-trial.patch) | 9.7 s | It showed what is possible. |
| **A rollup** | 11.3 to 13.0 s | Chosen. |
| Store by column | not tried | It is a new format, for a gain of three at most. |

A join by a parent's whole key finds one row or none, so it is a lookup. If all joins are such, the query can read one table that has the columns of all. `query/scan` makes that on all cores, and adds up the rows that agree in every column which the query reads. SQLite still applies the filters, groups, sorts and windows, so no rule of SQL is written twice. No foreign key need be declared, and a child without a parent is dropped or padded as its join says.

A parent whose key leads its child's is read beside it. Any other is held in a map of up to 200 MB, or else looked up in its tree.

## When not to

A rollup reads everything, and the same query for one site takes 0.04 s by seeks. The planner has no statistics to tell the two apart, and an outer query may push a filter into a view. So wherever a filter or a limit could help, SQLite's own plan runs first, until it has visited a 64th of the largest table. That takes about as long as the rollup, so neither choice costs more than about twice the better one. A filter that keeps everything costs 2.3 s of CPU for it.

## What each change gained

These are at 25 million rows, with four threads, on a machine at a load of 45 to 80. Each range has three runs or more, and a lone figure has one. The answers equal those of `sqlite3`, which ran once with its default cache.

| query | change | before: CPU | after: CPU | after: clock | `sqlite3`: clock |
| --- | --- | --- | --- | --- | --- |
| totals by site | the rollup | 70 s | 11.3 to 13.0 | 3.2 to 6.0 | 45 |
| taxon by year, five tables | the rollup | over 100 in 0.6.0 | 19.4 to 22.7 | 5.3 to 6.7 | 74 |
| distinct species by site | the rollup | 89 in 0.6.0 | 41 | 27 | 40 |
| | and lists of cells | 41 | 14.2 to 15.9 | 5.2 to 7.2 | |
| each site's top species | the rollup | not timed to its end | 95 | 77 | 315 |
| the top 20 rows | a bar | 14.1 to 15.7 | 3.2 to 3.5 | 1.0 to 1.7 | 2.8 |
| one site | patience | 0.03 to 0.04 | 0.03 to 0.06 | | 29 |

None took over 460 MB. On that busy machine, the targets of 3 s for the totals and 1 s for the top rows were both missed.

**Lists of cells.** Sites and species make nearly as many groups as there are rows. So for `count(DISTINCT)` the column stays out of what rows must agree in. Each group lists its cells, and an aggregate of ours counts them.

**A bar.** The goroutines of a scan share the value in the 20th place so far, and drop the rows behind it. Rows that tie pass, so the answer doesn't depend on which goroutine is first. SQLite can tell a virtual table its `LIMIT`, which would have been shorter. But it checks some conditions again after the scan has taken them, such as `(a, b) > (1, 2)`, and a row that set the bar could then be dropped. So the parser must see that every condition is a plain comparison.

## What stands in the way

- Each site's top species needs millions of groups, which SQLite sorts twice on one core. Only a sort of our own would end that.
- A third of the taxon query is cache misses in two maps: the visits, and the groups.
- A largest table after a `LEFT JOIN` is not rolled up, since parents without children would need a pass of their own.

## A wrong guess

The summarizer built each partial sum in one buffer, which was right while SQLite took one column at a time. A rollup hands over a whole row, so two sums of reals would have been equal. Each has its own now, and the random comparison has rows with two.
