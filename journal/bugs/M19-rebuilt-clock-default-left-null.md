# M19: a clock default that came by a rebuild gave NULL

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A table was rebuilt with a new `CURRENT_TIMESTAMP` column. An offline laptop's new row got NULL there.

**The cause.** Only `ADD COLUMN` stored the time that such rows get.

**The fix.** A table that takes a committed one's place stores it too, for each new column with such a default (`backfillRemade`).

**Tests.** `merges/rebuilt-tables-clock-default-left-null`.

**The cost.** None that is known.
