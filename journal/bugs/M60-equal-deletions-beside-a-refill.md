# M60: equal deletions clashed beside a replaced row (partly open)

The tester of the merge's fixes, a model, found it.

**How it showed.** One commit corrected a row with `REPLACE … SELECT`, and deleted another by hand. A colleague's deletion of that other row waited.

**The cause.** The statement counted as a refill, whose group has all the rows that its side deleted.

**The fix.** A statement that reads only its own table and copies each key as it is can't renumber a row. It is now an edit, as an `UPDATE` is.

**What remains.** If the `REPLACE … SELECT` reads another table, it may have moved the deleted row to the other's key. Nothing tells the two cases apart, so the colleague's deletion still waits. docs/keys.md says so.

**Test.** `merges/equal-deletions-clash-beside-a-replaced-row`, and two stories of `REPLACE` in `merge/testdata/refills.story`. `merges/equal-deletions-clash-beside-a-row-from-another-table` shows what remains, and is expected to fail.

**The cost.** Not measured.
