# J15: a refresh fired a user's trigger

**Found by** the tester of linked files, a model.

**How it showed.** Ben's row was signed by Ana's trigger, and her next edit committed that.

**Cause.** A refresh ran every trigger, for the sake of spatial indexes.

**Fix.** Triggers that write to the survey's tables are dropped for the patch, and made again. Dropping all but GDAL's would have broken those that keep a user's own table in step.

**Test.** `refresh-fires-a-users-trigger`.

**Cost.** None.

At first only the patched table's triggers were dropped, and only for a patch. A tester, a model, got past that by a chain of triggers (J32), and by a refresh that adds a column (J34). Each has its script.
