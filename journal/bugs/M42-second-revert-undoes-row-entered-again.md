# M42: a second revert undid a value that came with its row

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of M28. Release 0.3.0 has it too.

**Cause.** A cell's write was matched only with another write of that cell, and an insertion has no column.

**Fix.** A later insertion counts as a write of each of its cells, as it does in a review.

**Test.** `reviews/second-revert-undoes-row-entered-again`.

**Cost.** The time was not measured.
