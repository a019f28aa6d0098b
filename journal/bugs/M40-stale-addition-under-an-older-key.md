# M40: a stale laptop's additions were looked up under the wrong keys

The tester of the merge's fixes found it. It was a model.

**How it showed.** After two sites were swapped, a laptop that hadn't heard added to a count. Later additions then waited for review, or were summed with a typed value.

**The cause.** A row was followed through moves only if it had moved between the base and a tip. A commit that adds may be older than a move which the base has.

**The fix.** A row is followed if the route from the base to any commit that adds touches its key (`hasMoved` in `counts/moved.go`).

**Tests.** `merges/addition-clashes-after-a-stale-one-followed-a-move` and `merges/typed-count-is-summed-after-a-stale-addition-followed-a-move`.

**The cost.** Once a survey has moved any row, a merge of counts finds the route to each commit that adds. Not measured.
