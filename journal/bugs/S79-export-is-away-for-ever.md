# S79: an export counted as away for ever, so later CSV exports were asked about

**Found by** the tester of the fixes to imports and times, a model. The older export had come back unchanged, or was a GeoPackage. It came with a fix of S31, and no release has it.

**Cause.** An export's return was known by the record of its import, and the next import from that path drops one without edits. Exports of every format counted.

**Fix.** The export's own record gets `came_back` when the import's is dropped. A GeoPackage, SQLite or Parquet export counts only for a file with the same ending.

**Test.** `sheets/export-that-came-back-unchanged-is-away-again` and `sheets/older-geopackage-makes-a-csv-export-ask`.

**Cost.** The laptop's note of exports has one more optional field. A CSV file or a workbook that never came back still raises the question, since it may be the file at hand.
