# M32: a new view that met a rename was left broken, or read another column

The tester of the merge's fixes found it. It was a model.

**How it showed.** The view also read a system table, or read the column through `WITH`. The merge was clean, and the view failed or gave a new column's NULLs.

**The cause.** The fix of M7 let SQLite rename in a mirror that had no system tables, and never checked the result. SQLite renames only the inner use of a column that passes through `WITH`.

**The fix.** The mirror has the built-in tables and functions. After each rename the view must compile to the same instructions as before. If it doesn't, the column's other uses are renamed too, and it is checked again. A view that still differs keeps its text. It then clashes, either because it is broken or because another column has taken the name.

**Tests.** The three scripts `merges/new-view-of-held-rows-*` and `merges/new-view-with-cte-*`, and a story of a view that can't follow.

**The cost.** A view is compiled once more for each renamed column. Not measured.

A first version also rewrote a view that reads the column through another view. That is wrong where the inner view keeps the name with `AS`, so it is asked about as before.
