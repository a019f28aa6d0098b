# Y2: the guide to units missed work that had landed first

The tester of a season's work, a model, found it.

**How it showed.** The change of unit waited, and the guide neither converted nor listed a jar that had landed.

**The cause.** As in [Y1](Y1-unit-guide-lost-masses.md): a landed row is not in `trail_held`.

**The fix.** As in Y1. The list is that of whichever side has the column.

**Tests.** `unit-guide-misses-work-that-landed-first`.

**The cost.** As in Y1.
