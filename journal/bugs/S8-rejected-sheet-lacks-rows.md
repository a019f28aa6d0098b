# S8: a sheet that was mended after a rejection lacked its other rows

**Found by** the first pass of testing, a model. Only the mended row came in.

**Cause.** An import counted as in effect unless a revert or a restore had taken it back.

**Fix.** An import in work that was rejected counts as undone.

**Test.** `sheets/corrected-sheet-lacks-rows-after-rejection`.

**Cost.** One more search of the history, which was not measured.
