# F129: an American time stamp swapped the days of another column

**Found by** the tester of the clients, a model. Beside 5/31/2026, the day 03.04.2026 was stored as 4 March.

**Cause.** `settle` joined the evidence of all dates, whatever their marks.

**Fix.** `dateMarks` keeps the evidence for each mark, within a column too. A doubtful date needs a sure one with its mark. Dates with points still follow others that have the day first.

**Test.** `american-stamp-swaps-the-dotted-days.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`.

**Cost.** Such a file needs `--dates`. That sets one order for the file, so one with both orders must be mended, or have a column left out.
