# F128: rows such as #1 above the header were dropped

**Found by** the tester of the clients, a model. A sheet had been sorted with its header.

**Cause.** `checkAbove` passed over every row that starts with # or with a label.

**Fix.** `isRemark` decides. #1 is never a comment. A single cell, a line that starts with "# " and pairs of labels and values are remarks. Any other such row is a remark only if no row below the header has its figures in the same columns. In a table of two columns, `ford:,5` can't be told from `Year:,2026`, and is still passed over with a note.

**Test.** `rows-numbered-with-a-hash-above-the-header-are-dropped.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`.

**Cost.** A remark that is shaped just like the rows needs `--header-line`.
