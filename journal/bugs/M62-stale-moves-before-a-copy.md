# M62: moves before an untraced copy misplaced a child

The merge's model found it.

**How it showed.** One commit swapped two keys with `UPDATE`, and swapped them back in a copy through a staging table. A colleague's new child went to the other parent.

**The cause.** The copy equalled the committed table, so `Retrace` took its mark off, and the merge believed the moves.

**The fix.** A copy keeps its mark if the table has uncommitted moves.

**Test.** `merges/moves-before-an-untraced-rebuild-misplace-a-child`.

**The cost.** Not measured.
