# V10: one more clash after a linked file's held all later work

A tester of the page, a model, found it.

**How it showed.** Ana kept her file's value, and a colleague changed the cell again. All her later work waited, and her laptop stopped getting others'.

**The cause.** A decided row is never put back, so its backlog waits whole. Her answer counted as such a decision, though it judged nobody's commit.

**The fix.** Any answer about a linked file's edit of a cell or a row is an edit like any other. The first fix left out counts, whole rows and third values. Working through those showed [J40](J40-equal-counts-from-two-files.md). An answer about a tangle, or in an import or a revert, still has its backlog wait whole.

**Tests.** `settled-clash-with-a-file-holds-all-later-work` and `any-settled-clash-with-a-file-holds-one-row`.

**The cost.** None.
