# A2: a kept column came back without the values that had landed in it

The tester of the merge, a model, found it.

**How it showed.** Cy's depths landed, Ann dropped the column, and Bob wrote in it. The kept column had none of Cy's values. A kept table lost its landed rows in the same way, which was found while mending this.

**The cause.** The dropping side was filled from the base of the merge.

**The fix.** It is one of the bugs that [what comes back](../what-comes-back.md) ends. The column gets what was written in it up to its drop. A table is merged with the dropped one when an answer keeps it.

**Tests.** `promises/merge/kept-column-comes-back-without-landed-values`, and `kept.story` in package `merge`.

**The cost.** Two more conversions of the table, in a merge that clashes anyway. A cell that both sides wrote is a new conflict row.
