# One row's past, without old tables

**The walk that this describes is gone, and there is now an index.** See [history-index.md](history-index.md). The rule for which merges are listed still holds.

## The problem

`blame`, `log` for one row and `trail_history_TABLE` must answer in under a second after 100,000 commits. The usual way is to look the row up in each
commit's table. We can't: a commit holds only its edits, and cleanup drops old snapshots. Rebuilding 100,000 of them for one question was not tried.

## What we do

Each commit has one small tree of edits for each table that it touched. So read every commit once, look the key up in each such tree, and replay that
one row from the oldest commit forward. Blame rides on the replay: a cell keeps its writer from any parent that has the same value, and otherwise the
commit wrote it.

The first plan was to walk backwards from the head and stop once every cell had a writer. It was dropped before it was built, for two reasons.
Undoing a merge's edits gives the row in one parent only; the others' must be worked out from below. And the common row, untouched since the import,
needs the whole walk anyway.

A merge borrows the edits of its sides and doesn't repeat them. Looking the key up again in every borrowed commit would cost as much as the merge is
wide, for each merge. Instead each commit points to the nearest one below it that edited the row, so a borrowed run is one comparison of heights.

## Which merges a row's history lists

| rule | why or why not |
| --- | --- |
| git's: those where the row differs from every parent | Free for one row. For a whole table it needs each parent's rows, and a storm's merge has hundreds of parents. A query would be slow, or answer differently with and without a key |
| every merge whose own edits hold the row | A merge's own edits are never borrowed, so each laptop that pulls repeats them: one settled cell could be listed 1,200 times |
| **that, less merges that repeat the last merge's result** | One map, and the same answer with and without a key, which a property test checks. It also shows a curator's choice of one side, which git's rule hides |

These were weighed by argument; only the last was built.

## Measurements

`go test ./internal/inspect -run '^$' -bench OneRow -cpu 2,8`: 100,000 rows, and 100,000 commits of 1 to 40 rows, in rounds of ten branches that one
merge joins. Every old snapshot is dropped, the database is opened anew each time, and the page cache is warm. The 32-core Xeon was shared, with a load
of 25 to 85, and one program's time varied by up to 60% between runs. Compare only within a row.

| change | before | after |
| --- | --- | --- |
| a walk of its own, with one map and no commit cache (79c2832); the `blame` command on 2 cores, 3 runs each | 0.97 to 1.02 s | 0.80 to 0.90 s |
| lookups run beside the walk, not after it (e267779); all three questions on 2 and 8 cores, 18 figures each | 0.67 to 0.97 s | 0.55 to 0.65 s |

The first version took 1.2 to 1.3 s on the loaded machine, a miss. The guess had been 0.3 to 0.5 s, from the cost of 200,000 chunk reads alone. In the
profile those reads were only 42% of the CPU; the rest was decoding, maps keyed by hashes, caches that were filled and never read, and collecting garbage.
Turning the collector off saved about 0.1 s and took 285 MB in place of 190, so it stays on.

More cores hardly help, because the walk is serial: a commit must be read to learn its parents. At a load of 80 the second change showed no gain on 2 cores,
and both versions took 0.9 to 1.3 s.

## No cache

A local index from key to commits would make later questions nearly free. It would be one more stored format, with its own upkeep, and the first
question on a fresh clone would cost what it does now. The goal is met without it. Time and memory grow in step with the history, so at a million
commits expect about 6 s and 2 GB (not measured). That is when to build it.

## How it is checked

Blame is compared with a model that reads whole snapshots, on random graphs, in a store that holds no snapshot. A second test plays random SQL on three
branches, with renames, new types, dropped columns and settled clashes. Each value there is the number of the step that wrote it, so each has one right answer.
