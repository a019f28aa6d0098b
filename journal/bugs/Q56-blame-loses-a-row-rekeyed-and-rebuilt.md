# Q56: blame lost a row whose key was corrected in the commit that rebuilt its table

- **Found by** the tester of the clients, a model.
- **How it showed.** The rebuilder was named for every cell.
- **Cause.** `equalToCommitted` gave a copy only the ID of the committed row under the same key. So the commit had a deletion and a new row, and blame had no ID to follow.
- **What failed.** The copy took the ID of the committed row, or else the one that its original had. If an equal row was also entered under the old key before the rebuild, both passed for the committed row. Merges rely on no two rows having one ID.
- **Fix.** Where there are originals, only they give a copy its ID. No two of them have one, so no two copies get one.
- **Test.** `blame-loses-a-row-rekeyed-and-rebuilt-in-one-commit`.
