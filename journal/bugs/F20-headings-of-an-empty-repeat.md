# F20: the phones of an empty repeat could not be left out

**Found by** the tester of import and export, a model. `--ignore member.phone` was refused until the night that brought the numbers in.

**Cause.** An empty part was skipped before the options were matched with its headings.

**Fix.** They are matched first, also for a repeat whose table has been dropped.

**Test.** `phones-of-an-empty-repeat-cant-be-left-out.sh`.

**Cost.** None.
