# Y130: open ranges after many deletions take their square

- **Found by** the developer of the fix for Z50, a model.
- **How it showed.** After 150,000 uncommitted deletions, a query for the next reading after each visit did not end in 20 s of CPU. It ends if the deletion is committed first.
- **Cause.** Each lookup steps over all the deletions before its first row.
- **Fix.** None, so it is open. Two cures were considered, and not built. Folding the edits into the tree, as a foreign key's search does, would make a scan write. Remembering the last stretch of deletions helps only some orders of lookups.
- **Tests.** `open-ranges-after-many-deletions-never-end`, which is expected to fail.
- **Cost.** None.
