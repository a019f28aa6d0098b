# S78: a corrected soak_time clashed with a colleague's edit of another cell

**Found by** the tester of the fixes to imports and times, a model. The table had no key, and the column was a `REAL`. No release has it.

**Cause.** Any column with a word such as `time` or `day` in its name counted as a date, so the row might have been another.

**Fix.** A name with `per` in it is a rate. A `REAL` or a `DECIMAL` is a date only if the word is its whole name, as in `year`.

**Test.** `sheets/corrected-duration-clashes-with-another-cell` and `TestARowWithAnotherDateMayBeAnother`.

**Cost.** A `REAL` called `decimal_year` counts as a measurement. An `INTEGER` called `soak_time` still counts as a date, and clashes. `sheets/corrected-whole-duration-clashes-with-another-cell` shows it, and is open. 0.3.0 passes it.
