# Q56: blame loses a row whose key was corrected in the commit that rebuilt its table

- **Found by** the tester of the clients, a model.
- **How it shows.** The rebuilder is named for every cell.
- **Cause.** `equalToCommitted` gives a copy only the ID of the committed row under the same key. So the commit has a deletion and a new row, and blame has no ID to follow.
- **Tried.** The copy took the ID that its original had when it was copied. The script then passed. But if an equal row is also entered under the old key before the rebuild, both pass for the committed row. Merges rely on no two rows having one ID, so that is worse than the bug. A cure must record which IDs a rebuild has handed out.
- **Test.** `blame-loses-a-row-rekeyed-and-rebuilt-in-one-commit` still fails.
