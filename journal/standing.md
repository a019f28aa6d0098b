# One home for "does this write still stand?"

## The problem

Holds, rejections and reverts are ordinary commits that take rows back, so every reader works out again whether a write stands. At 10e8e05e, 207 functions in 23 packages read those marks, and 268 of 724 bug files were about undoing work.

## The first step

The log's answer was the fullest, but it lay in `repo/inspect`, above nearly all the other readers. It is now `data/standing`, which the answers, the splits, the repository and the imports may all use. The lint keeps it below them. Its rules are unchanged, so no second version was run beside it.

| what tied it to the upper layers | now |
| --- | --- |
| It read the review branches from the repository. | Its caller gives their heads. |
| It compared commits by the diff that people see. | That is `table.Delta.AsSeen`, which the diff uses too. A plain delta would take a default that came later for a write. |
| It knew the names of two answers, and of review branches. | Those are in `merge/record`. |

The search for withdrawn values moved too. The step deletes no logic, and adds about 90 lines of imports and glue.

## What is left

No other reader has moved, and it knows neither "reverted" nor "overruled". These are the next, from the smallest:

1. `conflict/decisions_withdrawn.go` and `conflict/authors_held.go`.
2. `repo/imports_declined.go`, `repo/imports_undone.go` and `files/saves_undone.go`. They want a commit's rows that don't stand as a delta, and the package answers only for one row at a time.
3. `split/authors.go`, `merge/dispute/rewritten_work.go` and `merge/counts/omissions.go`, which a merge's cost depends on. The package needs `merge/moves` and `merge/record` but not `merge` itself, so they can use it.
