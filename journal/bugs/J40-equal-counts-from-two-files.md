# J40: equal counts from two files counted once

**Found by** the developer of linked files, a model, while reading how counts treat answers. Ana and Ben each made a refreshed 5 a 6 in their linked files, were asked, and kept the 6. Their syncs merged to 6 with no word.

**Cause.** Two equal answers between the same values are one decision, if both sides have all that it was about. That looked only at the commit's parents, and a file is none.

**Fix.** An answer about a `COUNTER` in a commit that took in a file is never such a decision (`isOverFilesCount` in `internal/data/merge/dispute/answers.go`). The two clash, as they do when nobody was asked.

**Test.** `equal-counts-from-two-files-count-once`.

**Cost.** Two laptops that import one file, and answer alike about a count, are asked once more.
