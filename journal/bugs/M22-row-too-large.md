# M22: a new or kept column could make a row too large

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A new column's default, or a dropped column that was kept, took a row past 16 MiB. It was committed, and then refused edits.

**The cause.** Only rows that both sides had changed were measured.

**The fix.** A merge measures the rows that a side changed if that side lacks such a column, or all rows if each side lacks one, and the table clashes whole if one is too large (`checkWidenedRows`). `ADD COLUMN` with a default refuses such a row.

**Tests.** `merges/kept-column-makes-a-row-too-large` and `merges/new-default-makes-a-row-too-large`, and a story in `identities.story`.

**The cost.** `ADD COLUMN` with a default reads the table once more, and such a merge reads that side's changes. Not measured.
