# M45: a new view read an outer table's column after a rename

The second tester of the merge's fixes found it. It was a model.

**How it showed.** The view read a renamed column in a subquery, through `WITH`. It kept its text and merged cleanly, and the name then stood for a column of the outer table.

**The cause.** A view that couldn't follow a rename clashed only if it was broken, or if a column of the same table had taken the name.

**The fix.** Every new or changed view that can't follow a rename clashes. `PassesName` is gone. A first version gave a broken view two conflict rows, so `recordStranded` leaves those to the check for broken definitions.

**Tests.** `merges/new-view-loses-its-filter-to-a-rename` and `merges/new-view-reads-the-outer-tables-column`.

**The cost.** Such a view clashes even if it would have read the same values, as through another view that the renaming side rewrote to keep the name.
