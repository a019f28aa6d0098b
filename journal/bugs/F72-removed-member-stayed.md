# F72: a removed member stayed, and the kept one was deleted

**Found by** a tester of the fixes, a model. Ana was removed in the download that renamed the question of names. Bea moved up with an empty name, and the table kept Ana.

**Cause.** The empty name was taken to show that the first row was not Bea.

**Fix.** A lacked answer tells no rows apart, so the row is in doubt. The spared answers of the rows that may have moved up clash too.

**Test.** `removed-member-stays-when-her-question-is-renamed`.

**Cost.** A conflict row for that household.
