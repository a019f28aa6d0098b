# M39: `add` doubled a row that both had retyped

The tester of the merge's fixes found it. It was a model.

**How it showed.** Both deleted `S1, midge, 30` and inserted `S2, blackfly, 30`, and `add` gave 60.

**The cause.** The fix of M11 looked only for a deleted row whose key differed in one column.

**The fix.** Any row of the table that both deleted keeps `add` from the rows that both inserted. That alone did not mend the script, since a sync's deletion has landed by the time of the review. So the work behind the held rows is asked too (`moves.DeletedBesideHeld`).

**Tests.** `merges/add-doubles-a-row-retyped-in-two-columns`, and two stories in `counts.story`.

**The cost.** Two real sightings in such a table need a `value`. One story expected `add` to settle them, and now expects them to stay open.
