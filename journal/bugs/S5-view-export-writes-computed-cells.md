# S5: an exported view wrote its computed cells into the table

**Found by** the first pass of testing, a model. Rounded depths overwrote the real ones, though only a note was edited.

**Cause.** The record of a view's export was of the whole database, so any table could be taken for its base.

**Fix.** The record and the label say that the file has a view's or a query's rows. An import that would change or delete rows asks first. A renamed CSV file is known by its headings, on the laptop that exported it.

**What the first fix missed.** The tester of these fixes, a model, deleted a column from the file, and mailed it to another laptop. `internal/files/computed.go` now runs the views, and asks if one shows a cell just as the file would change it. A query can't be run again, so part of its headings will do if the file changes most of its rows. A query's CSV file is still not recognised on another laptop, and neither is a view's once all the computed cells have changed.

**Test.** `sheets/trimmed-view-export-writes-back-computed-cells`, `sheets/mailed-view-export-writes-back-computed-cells`, `sheets/view-export-writes-back-computed-cells`.

**Cost.** One more question, also for a view that computes nothing. An import without a base that changes rows runs each view that has the file's columns, which was not measured.
