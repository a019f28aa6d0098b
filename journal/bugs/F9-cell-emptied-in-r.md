# F9: a cell that was emptied in R stayed filled

**Found by** the tester of import and export, a model. jsonlite leaves out a member that is `NA`, and the import said that nothing had changed.

**Cause.** A member that is left out kept its cell, even in an export, which writes every member.

**Fix.** In a labelled row it is asked about, as a respelled text is. `--respelled take` empties the cell.

**Test.** `cell-emptied-in-r-stays-filled.sh`.

**Cost.** A script that drops members from some objects of an export needs `--respelled keep`.
