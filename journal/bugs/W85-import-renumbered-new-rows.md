# W85: a value went to the next row when a second import renumbered uncommitted rows

**Found by** the tester of the page's fixes, a model. A file lost its second line, was numbered anew, and was imported with `--replace`. A value that was being typed in row 2 was saved in the row that had been the third. Release 0.3.0 has this. The fix of W73 had covered it, until that of [W81](W81-deletion-makes-new-rows-strangers.md) brought it back.

**Cause.** A save lists only the keys that it takes away, here 3. Only SQL reported the keys that it emptied and filled again.

**Fix.** Each row that an import overwrites counts as a departure (`NoteOverwritten` in `internal/repo/departures.go`). That also covers a file which makes two new rows trade keys, and loses none.

**Test.** `internal/ui/e2e/second-import-renumbers-new-rows.test.js`.

**Cost.** A value for an uncommitted row that an import has merely corrected is refused once. After more than 32 overwritten rows, that holds for any uncommitted row that has changed since it was seen. An import with `--update` or `--replace` compares the tables once more.

**What is left.** For committed rows such an import still counts as an edit: see [W83](W83-script-retyped-rows-under-other-keys.md).
