# F73: a member who moved up inherited another's lab results

**Found by** a tester of the fixes, a model. The source left the names out. Ana was removed, and Bea, whose other answers were the same, got the row that referred to Ana.

**Cause.** A new row that equals the committed one gets that one's ID, so that a table which is loaded again is unchanged. That undid the replacement of a row in doubt. The fix of F47 had left such children to the merge, which now saw no change. The merge was suspected first, wrongly.

**Fix.** A row in doubt always gets a new ID. That also ends what was left of F10. Bringing the refusal back was rejected, since it would stop a feed at each corrected household.

**Test.** `twin-who-moves-up-inherits-a-row-of-lab-results` and `look-alike-inherits-a-row-of-lab-results`.

**Cost.** Such a row is replaced in the history, so another laptop's unsent work on it clashes too.
