# J5: edits came in again after a copy that had no log

**Found by** the tester of linked files, a model. The office took in a copy that `ogr2ogr` had made, and reverted that. The file itself then brought the same edits back.

**Cause.** A file that still had its triggers passed over the records of rewritten copies, as those of its siblings.

**Fix.** A row that such a record names is unknown if this file's new entries name it too (`doubtCopied` in `internal/files/linked/record.go`). Taking an equal row as already in would ask less, but would lose one of two copies' equal counts.

**Test.** `edit-comes-again-after-a-copy-by-ogr2ogr`, and `TestAFileAfterItsCopyWithoutALogBringsNothingAgain`.

**Cost.** Two copies that edit different cells of one row clash, if the first had been rewritten.
