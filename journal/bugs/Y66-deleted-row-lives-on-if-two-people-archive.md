# Y66: a deleted row lived on if two people archived

- **Found by** the developer of the fixes for copied tables, a model.
- **How it showed.** The office copied the rows, and Ben emptied the table. A row that Ana had deleted stayed in the archive, unasked.
- **Cause.** The merge read only the commits of whoever had made the copy.
- **Fix.** It reads everybody's. The guess by authors is deleted.
- **Tests.** `deleted-row-lives-on-if-two-people-archive`.
- **Cost.** If two people delete one row, or empty one cell, and only one has heard of a backup that has it, the later sync waits.
