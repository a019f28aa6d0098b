# S73: an export from before a change of type brought a span in as one moment

**Found by** the tester of the fixes to imports and times, a model. A `TEXT` column became a `TIMESTAMP` while an export was away, and a span that was typed into that file was stored as 22:00. 0.3.0 does the same.

**Cause.** `readAsExported` converted any text of such a column with `Coerce`, and never asked `KeepsTime`.

**Fix.** Such a cell is read as in any other file, and is refused. One that the export itself had under that key is no edit.

**Test.** `sheets/span-in-an-export-from-before-a-change-of-type` and `TestAnExportsOwnSpanIsNoEditAfterAChangeOfType`.

**Cost.** In a table without a key, in a key column, or under `--verbatim`, the export's own span is refused too, and must be corrected in the file.
