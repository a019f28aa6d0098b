# M86: a typed row took an edit after a watch had brought a new type for its key

**Found by** the tester of the fixes of the merge and the review, a model. 0.3.0 has it too.

**How it showed.** Ann deleted the weir and typed the spring in as site 1. Before she committed, `sync --watch` brought a new type for the key. A query then brought the weir back as site 4. A colleague's note about the weir landed on the spring, with no conflict row. So it did if the colleague had rebuilt the table with another type of key.

**Cause.** `Work.Redo` kept the lists of vacated keys as the old commit spelt them. The refill looked for those keys in the new commit, found none, and dropped them. See [M78](M78-row-typed-after-a-change-of-key.md).

**Fix.** `Redo` spells the lists as the new commit does, with the `Book.Adopt` that `undo` uses.

**What remains.** [M90](M90-typed-row-keeps-an-edit-from-a-watch.md), where the watch brings the note itself.

**Test.** `merges/typed-row-takes-an-edit-after-a-watch-brings-a-key-type`.

**Cost.** An update over uncommitted work looks each listed key up once, and writes the list again. That was not measured.
