# J3: a row that waited for its photo was never taken

**Found by** the tester of linked files, a model. A copy came back before one of its photos. Once that had arrived, the import found no new edits.

**Cause.** The whole log was recorded as taken. What that had brought is worked out by reading it again, and the second reading found the photo.

**Fix.** A photo that can't be attached has its whole table wait, so none of its log is recorded (`attach` in `internal/files/linked/decode.go`).

**Test.** `row-whose-photo-came-late-is-never-taken.sh`.

**Cost.** The other edits of that table wait too. A copy that comes back a second time needs its earlier photos beside it.
