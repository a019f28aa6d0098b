# B70: an answer about a linked file clashed with a curator's decision

**Found by** the long storms of linked files.

**How it showed.** Ana gave up her file's edit of a cell, and a curator settled another clash there before she synced. All of her backlog waited, though it changed nothing in that cell.

**Cause.** [V10's fix](V10-settled-file-clash-held-all-work.md) made such an answer an edit for a split, but it stayed a decision for a merge. Two decisions leave a cell with no base, and a row without one can't be split off. The ledger still took the answer for a decision, so it allowed that wait, and failed all three long storms of linked files for the splits that V10 had asked for.

**Fix.** `Place.IsOwnEdit` serves both. The ledger no longer knows of such answers at all, and so demands just what it does of an edit. I first only taught it to allow the split, which showed the waits.

**Test.** `answer-to-a-file-clashes-with-a-decision`, and the storms with `--plays linked`.

**Cost.** None.
