# I2: a reference of two columns got a parent that nobody chose

The model of the merge found it.

**How it showed.** In a review of two branches, a jar ended in a sample that was neither side's.

**The cause.** An earlier answer had closed one of the two cells. The later turn restated that cell's conflict, found nothing to ask, and removed it. The other cell was then answered alone.

**The fix.** The cells of a reference keep the source's values when they are restated.

**Tests.** `two-column-reference-gets-a-parent-nobody-chose`.

**The cost.** One more conflict row in that case.
