# A323: an overruled count was told to whoever corrected its key

**Found by** the tester of field stories, a model.

**How it showed.** Ana recounted a row, and Cy corrected its key. The curator took Ben's row. Cy heard that his 13 was overruled, and Ana heard nothing.

**Cause.** Consequences were found by key. Cy's move looked like an insert of every cell, and Ana's key had no row as the merge opened.

**Fix.** A move is compared with the cells that the row had before it. A row that an answer gives its old key again is compared with what it was under the new one.

**Test.** `overruled-count-is-told-to-whoever-corrected-its-key`.

**Cost.** One more pass over each commit that moves rows. A writer is still not told if the row has her key neither as the merge opens nor in the end.
