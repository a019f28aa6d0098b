# F18: an old export's grams landed in the kilograms

**Found by** the tester of import and export, a model. The office had changed a unit with a new column, and given that the old name.

**Cause.** An exported column that had been dropped was paired with its namesake.

**Fix.** `refuseRemade` stops an import that would write into such a column, until `--column` or `--ignore` names it.

**Test.** `grams-of-an-old-export-land-in-the-kilograms.sh`.

**Cost.** A column that was made again with the same meaning takes that flag too.
