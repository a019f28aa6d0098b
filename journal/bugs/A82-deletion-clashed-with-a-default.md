# A82: a held deletion clashed with a new column's random default

The merge's model found it, at seed 2249. 0.5.0 doesn't have it.

**How it showed.** The curator accepted a column with `DEFAULT (uuid())`, and then a held deletion of a site. That asked again, with no base, though a review of both at once didn't.

**The cause.** The commit that adds such a column stores a value in each row, and that counted as somebody's edit of the site.

**The fix.** `dispute.Rewritten` ignores the columns that theirs lacks. Any value there but the default differs from the base, and clashes anyway.

**Tests.** `held-deletion-clashes-with-a-random-default`.

**The cost.** None.
