# S2: without a key, a deleted row and a new one became one row

**Found by** the first pass of testing, a model. A correction to a colony of 1977 landed on one of 2026.

**Cause.** Two rows with equal texts and mostly equal cells were paired for certain, wherever they stood.

**What failed.** Two fixes let a row's place vouch for it, first for any numbers and then for one. Each time a tester, a model, put the new row in the very place of the old one.

**Fix.** [One rule](../rows-without-a-key.md): a row that has lost a value is a guess, and clashes with others' edits. Only a single corrected cell is excused, in a row that has no like and that a sure row follows. Without that, every correction clashed.

**Test.** `sheets/keyless-row-replaced-but-for-one-number-takes-edit`, `sheets/keyless-row-replaced-in-place-takes-edit`, `sheets/keyless-new-row-takes-deleted-rows-edit` and `TestOnlyARowThatKeepsItsValuesTakesAColleaguesEdit`.

**Cost.** A true correction clashes too, which is S24. The figures are in the account of the rule.
