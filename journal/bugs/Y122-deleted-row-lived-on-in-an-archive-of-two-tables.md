# Y122: a deleted row lived on in an archive of two tables

- **Found by** a tester of the fixes, a model.
- **How it showed.** Two tables moved to one archive, under other keys and without a column. A stale deletion landed unasked, and the copy stayed.
- **Cause.** The archive had got more rows than either table had lost, and so was taken for totals.
- **Fix.** That count says something only if the filling commits read no other table and deleted nothing from this one, and this one still has rows. Otherwise the work waits. The count can't go altogether, since Y94 needs it.
- **Tests.** `deleted-row-lives-on-in-an-archive-of-two-tables`, and `copies.story`.
- **Cost.** Equal deletions may now wait beside totals that come from a join, as in [Y111](Y111-equal-deletions-wait-beside-as-few-totals.md).
