# V40: a cell's past showed another row's values

- **Found by** the tester of the clients, a model.
- **How it showed.** After a renumbering, the page offered to put back the counts of the row that had had the key.
- **Cause.** `CellLog` read the versions under one key.
- **Fix.** `RowVersions` follows the row's ID, as blame does. It keeps the rows that ended under the key that the row was born with, since a row that is entered again gets a new ID. The seeded test found two faults in the first try. A row was added twice where the old rows didn't fit a new key, and the short way by key matched other rows from when the key had other columns.
- **Tests.** `TestARowsPastIsFollowedThroughEveryChangeOfKey`, and `cell-past-is-of-the-keys-former-row.test.js`.
- **Cost.** A row's commits are walked twice. See also Q52.
