# F125: coordinates turned 12.000 into 12

**Found by** the tester of the clients, a model. A file with semicolons had the latitude 52.5163 beside the count 12.000.

**Cause.** In `settleMark`, a point in any column ended the doubt about all.

**Fix.** With semicolons, only a column's own fractions settle it. With tabs, or text in a workbook, that holds for columns of whole numbers. Files with commas are read as before, since programs write 12.000 for 12 there.

**Test.** `pasted-coordinates-turn-12000-into-12.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`. `TestOneColumnsMarkMultipliesNoOther` expected this very guess of a file with tabs. It now expects the question, and then the same value under `--decimal point`.

**Cost.** A file with semicolons, in which all of a column's fractions look like 1.250, needs `--decimal point`.
