# M59: a child without its foreign key changed parent after a rebuild

The tester of the merge's fixes, a model, found it.

**How it showed.** One side dropped a foreign key, and the parents were renumbered through a staging table or in a table that had been committed empty. A new child ended under another parent.

**The cause.** Three tests of whether parents had moved each knew a different part of the ways in which they can.

**The fix.** All three ask `mayHaveMoved`, which knows the moves and `Layout.MayRenumber`.

**Test.** `merges/swapped-in-parents-take-a-child-without-its-foreign-key` and `merges/answer-moves-a-child-to-a-restaged-parent`.

**The cost.** Not measured.
