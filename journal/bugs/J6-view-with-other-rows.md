# J6: a view in a linked file had other rows than in the database

**Found by** the tester of linked files, a model. A view that compared times was right when the GeoPackage was made, and wrong after a refresh.

**Cause.** The two were compared only when the schema changed, and never in a part.

**Fix.** Each refresh compares the views that read dates, times or UUIDs, and stores those that differ. In a part the database runs the view on the part's own tables. Storing every such view, and leaving it out of parts, would have been shorter, but most views read some table with a date.

**Test.** `view-in-the-file-has-other-rows`, and `views_test.go` in `internal/laptop/linking`.

**Cost.** Each refresh runs those views twice.
