# S80: a code that lost its E got it back once the base was named

**Found by** the tester of the last fixes, a model. The plots `12E` and `13E` were corrected to `12` and `13` in a mailed export. The user answered the question about its base, and the import kept the old codes with only a note. It came with the fix of S69, and no release has it.

**Cause.** `--base` also answers the question about respelled cells, so the import never asked that.

**Fix.** R converts a whole column or none of it. So if the base has a text in that column that is no number, such as `gate` or `13W`, a lost `E` or `L` is an edit, with or without `--base`. The tester proposed to look for that text in the file, but a short typed list may have none.

**Tests.** `sheets/compass-letter-comes-back-once-the-base-is-named` and `TestACodeThatLosesItsLetterAmongWordsIsAnEdit`. `TestSeveralCodesThatBecomeNumbersAreAskedAbout` had `gate` in its column, which now settles the doubt, so it has `15` there.

**Cost.** One more pass over the base, for a file that has such a cell. If a file was cut down to its numbers and codes before R read it, the codes that R respelled are taken for edits, as in 0.3.0.

**What is left.** In a column that has only numbers and such codes, `--base` still answers the question, and the old codes are kept with a note. So it is for `1,2` and `1 1/2`, which a spreadsheet converts cell by cell. To mend that, the question needs a flag of its own. `sheets/code-among-numbers-keeps-its-letter-under-base` is the open test.
