# V10: one more clash after a linked file's held all later work

A tester of the page, a model, found it.

**How it showed.** Ana kept her file's value, and a colleague changed the cell again. All her later work waited, and her laptop stopped getting others'.

**The cause.** A decided row is never put back, so its backlog waits whole. Her answer counted as such a decision, though it judged nobody's commit.

**The fix.** Taking a linked file's value for a cell is an edit like any other. A count, a whole row, another answer, an import and a revert still wait whole, since counts and disputes read those answers, and that was not worked through.

**Tests.** `settled-clash-with-a-file-holds-all-later-work`.

**The cost.** None.
