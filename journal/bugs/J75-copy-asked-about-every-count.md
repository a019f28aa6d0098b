# J75: a copy by ogr2ogr asked about the counts of untouched rows

- **Found by** a tester of the fixes, a model.
- **How it showed.** A GDAL script edited a text in 6,000 rows. Every count of the copy was a conflict row, and `theirs` took back an addition in a row that nobody had touched. The trigger was also slow.
- **Cause.** The counts that were written back unchanged were listed in one text, which was read for every row, and which stood for all rows from 64 KB on.
- **Fix.** Each entry is a row of `trail_link`, and the list has no limit. Dropping the list would have brought back [J11](J11-equal-addition.md) for such copies.
- **Tests.** `copy-asks-about-counts-of-untouched-rows`.
- **Cost.** One row for each such write, until the next refresh. The counts of the rows that GDAL did write are still asked about.
- **What failed.** The first try deleted the header's own row from a new file. The script passed, since nothing was imported, so it now checks the edits too.
