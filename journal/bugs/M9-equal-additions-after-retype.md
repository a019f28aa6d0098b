# M9: equal additions counted once after a change of type

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** Two laptops added 3 to 10, and the column became `REAL`. The merge gave 13.

**The cause.** Any equal values but integers were taken for one change.

**The fix.** Only NULLs agree in a count. Other equal values clash.

**Tests.** `merges/equal-additions-collapse-after-retype`, and a story in which the column becomes `TEXT`.

**The cost.** Equal changes to a plain cell now look at what their side's commits have recorded. Not measured.
