# Q52: before a corrected key was committed, blame named another row's writer

- **Found by** the tester of the clients, a model.
- **How it showed.** A row that had taken another's key got that row's authors.
- **Cause.** The committed row was found by its key.
- **Fix.** `committedKey` finds it by its ID, for blame and for a cell's past. A row with a new ID stands for the one that had its key, unless that lives on elsewhere.
- **Tests.** `TestARowsPastIsFollowedThroughEveryChangeOfKey`, and `blame-names-the-writer-of-the-keys-former-row`.
- **Cost.** For a row that is not committed, or is moved for a second time, the table is scanned once or twice.
