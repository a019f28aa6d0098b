# F26: a corrected slip stopped every later download

**Found by** the tester of import and export, a model. The office changed `seven` to 7 and made the column `INTEGER`. The server still had the word.

**Cause.** Every cell was read as the present type, even one that had not changed.

**Fix.** `keepMisfit` lets a cell through that is just as the last download had it. That alone failed once the server edited another cell of the row, so `mendMisfits` gives both downloads the table's value there.

**Test.** `corrected-slip-stops-every-later-download.sh` and `TestASlipThatWasCorrectedStaysSoWhenItsRowIsEdited`.

**Cost.** None.
