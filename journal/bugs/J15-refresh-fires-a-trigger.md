# J15: a refresh fired a user's trigger

**Found by** the tester of linked files, a model.

**How it showed.** Ben's row was signed by Ana's trigger, and her next edit committed that.

**Cause.** A refresh ran every trigger, for the sake of spatial indexes.

**Fix.** Triggers that write to the survey's tables are dropped for the patch, and made again. Dropping all but GDAL's would have broken those that keep a user's own table in step.

**Test.** `refresh-fires-a-users-trigger`.

**Cost.** A trigger that reaches the survey's tables only through another's still runs.
