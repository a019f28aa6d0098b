# R86: a child that was deleted by hand waited with its parent's edit, if it had children

A tester of the fixes of holds, a model, found it. 0.3.0 did not have it.

**How it showed.** Ben's note at the weir clashed. In a later commit he deleted a sample there, with its reading, and that waited too.

**The cause.** The reading had gone by cascade, so it was tied to the replacing of every row above it. That included the site, whose table its commit had not changed.

**The fix.** A cascade can't have begun in a table that its commit left alone, so the row is not tied to those. If two commits may have cascaded to one key, or the row has moved, it is tied to all as before.

**Test.** `merges/child-deleted-by-hand-waits-if-it-has-children`.

**Cost.** One more entry in memory for each such row. That was not measured.
