# S80: a code that lost its E got it back once the base was named

**Found by** the tester of the last fixes, a model. The plots `12E` and `13E` were corrected to `12` and `13` in a mailed export. The user answered the question about its base, and the import kept the old codes with only a note. It came with the fix of S69, and no release has it.

**Cause.** `--base` also answers the question about respelled cells, so the import never asked that.

**What failed.** R converts a whole column or none of it. So 144ee6ec took a lost `E` or `L` for an edit if the base had a word in that column. That caused [S82](S82-codes-lose-their-letter.md), which overwrites a whole column with no note, so it was undone.

**It is open.** Looking for the word in the file too would mend some cases. To mend all, the question needs a flag of its own.

**Test.** `sheets/compass-letter-comes-back-once-the-base-is-named`.
