# J53: an unsaved edit in QGIS landed on another row

**Found by** a tester of the fixes, a model. In a `.sqlite` file with a text key, a sync came between an edit and its save.

**Cause.** QGIS saves by rowid. A refresh numbered the rows again when it remade a table, and SQLite gave a deleted last row's number to the next new one.

**Fix.** A refresh keeps each row's rowid, and gives new rows ones that the table has never had (`rowids.go`). A table that gets a new `INTEGER` key can't keep them, so its edits clash until `link --reloaded`. A column of feature ids was rejected, since every script's `SELECT *` would get it.

**Test.** `remade-table-puts-a-qgis-edit-on-another-row`, `reused-rowid-puts-a-qgis-edit-on-a-new-row`, and `TestARowidNeverPassesToAnotherRow`, which is seeded.

**Cost.** Remaking such a table looks each row up in the old one. The unsaved edit of a row that is deleted is dropped, as in [I9](I9-unsaved-edit-of-a-deleted-row.md).
