# J52: an equal new row became a rival once the office corrected it

**Found by** a tester of the fixes, a model. The office and a contractor added one species. After the office corrected its name, each of the contractor's references to it clashed.

**Cause.** The fix of J2 compared the contractor's row with the survey's present cells.

**Fix.** A row that was taken in is compared as it first came with the survey's row before the two were joined. Accepting any version in the history was rejected, since `theirs` makes a true rival equal for a while. No commit shows the equal rows if the office's insert, the import and the correction are all one, so the intake records that too.

**Test.** `equal-row-becomes-a-rival-once-corrected` and `equal-row-corrected-in-the-same-commit-is-a-rival`. `TestARivalThatWasOverwrittenAndPutBackIsStillOne` guards the other case.

**Cost.** While a joined row differs, an intake reads the commits that edited its table since the file's base. Each equal row adds eight bytes to the intake's record.
