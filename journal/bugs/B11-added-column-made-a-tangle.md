# B11: an added column made a tangle of a row that never moved

The tester of the core under faults, a model, found it.

**The cause.** The stand-in for a disputed row was known by all its cells being unknown, and a new column gave it a default.

**The fix.** Columns that the base lacks don't count.

**Test.** `record/added-column-makes-a-tangle-of-a-disputed-row`.

**The cost.** None.
