# F120: a wider second header dropped the rows above it

**Found by** the tester of the clients, a model. Of two joined files, only the second came in.

**Cause.** `FindHeader` took the row that names most columns, and `checkAbove` took narrower rows for titles.

**Fix.** `checkEarlierHeader` refuses if an earlier row mostly names columns and has a row between it and the header. Asking about every narrow row was not tried, since those are what titles look like.

**Test.** `wider-second-header-drops-the-rows-above.sh`, `wider-second-block-of-a-sheet-drops-the-first.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`.

**Cost.** A block of remarks that is headed by the table's column names needs `--header-line`.
