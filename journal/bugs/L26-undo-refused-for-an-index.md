# L26: `undo` of a merge was refused after an unrelated index

**Found by** the tester of the fix of [L24](L24-undo-drops-a-correction.md), a model. It came with that fix, and was never released.

**Cause.** The trial's tables were compared by their hash, which depends on the order of columns, indexes and checks.

**Fix.** That order is passed over.

**Test.** `core/undo-of-merge-is-refused-for-an-unrelated-index`.

**Cost.** A table whose columns come in another order is converted for the comparison. It was not timed.
