# N1: a photo that was attached to another type of column was lost

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** `attach()` in a `BLOB` column stored the text of the cell, and `CREATE TABLE … AS` made a `TEXT` column. `sync` said `saved`, and sent nothing.
- **Cause.** A cell is plain text, and only `FILE` columns are owed.
- **Fix.** A statement may not put a cell in a `BLOB`, nor in any other column if the file is held and no commit owes it. That covers a cell inside JSON, and a change of type. A new column whose values are all cells is a `FILE`. Merges and the frozen conversions are as they were.
- **Tests.** `photo-attached-to-blob-column-is-lost`, `photo-in-copied-table-is-never-sent`, `photo-in-text-column-is-lost`.
- **Cost.** One search of each text of 64 bytes or more that a statement writes, not measured.
- **Left.** A statement that takes the cell apart, as `attach(p)->>'name'` does, keeps no file and is not refused.

## A second look

The tester of the fixes, a model, found more. A cell got past the check as a blob, with white space in it, and after `undo`, whose commit still had a debt. Blobs are now searched, white space is allowed, and a debt counts only if a branch has its commit. The tests are `respelled-photo-cell-is-lost` and `photo-in-text-column-after-undo-is-lost`. The cost of searching blobs was not measured.

## A third look

The tester of the latest fixes, a model, found that a photo was never sent if it was committed, its cell was moved to a `TEXT` column, and the commit was then taken back. The check runs with the statement, and the debt that satisfied it stopped counting with the `undo`. A commit on a side branch that is deleted, or never sent, did the same.

A commit now owes each held file whose cell it writes, in a column of any type, and cleanup counts such a cell too. Refusing the `undo` was considered, but would have missed the side branch. The tests are `photo-moved-to-text-before-undo-is-lost` and `photo-in-text-outlives-its-branch`. While a laptop holds a file, a commit searches the text that it writes. That was not measured.
