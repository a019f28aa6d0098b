# A55: a count that came back clashed with itself

The tester of field stories, a model, found it.

**How it showed.** Cy's new row of 7 voles came back with its site, and had a conflict row of 7 against 7.

**The cause.** The keeper never had the row, so the deleted row stood in for his, and was merged with itself. Two equal new counts may be two.

**The fix.** If neither the base nor the other side has the row, and it is as it was deleted, there is nothing to merge.

**Tests.** `count-that-comes-back-clashes-with-itself`, and `TestAKeptSiteIsAsIfNeverDeleted`.

**The cost.** None.
