# Q51: blame named whoever added the primary key

- **Found by** the tester of the clients, a model.
- **How it showed.** That commit was named for every cell.
- **Cause.** A row was traced only under the newest key columns.
- **Fix.** Where the key's columns change, the row is found in the parent by its ID, and traced on under that key. Cells are compared as values, since the old row may not fit the new key. A change of key from before format 5 kept no IDs, so blame still ends there.
- **Tests.** `TestARowsPastIsFollowedThroughEveryChangeOfKey`, and `blame-names-whoever-added-the-primary-key`.
- **Cost.** The snapshot before such a commit is built, and may be scanned.
