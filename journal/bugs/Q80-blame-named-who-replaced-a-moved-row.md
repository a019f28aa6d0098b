# Q80: blame named whoever replaced a row that had moved

**Found by** the tester of the history's fixes, a model. A key went from 1 to 9 and back, and the row was then replaced. `blame` named the replacer for every cell. 0.5.0 was wrong too, and named whoever had moved the key back.

**Cause.** A replaced row gets a new ID, and only that ID was followed. The earlier row had once left the key, so it counted as a stranger.

**Fix.** `noteReplaced` lets a row's past go on with that of the row which the same commit ended under its key. That row is followed through its own former keys. A row that a stranger replaced is a stranger too, which the seeded test showed to be needed. Only forgiving a row that comes back was rejected, since that gives the wrong answer of 0.5.0 again.

**Test.** `blame-names-who-replaced-a-row-whose-key-came-back.sh` and `TestARowsPastGoesOnWithThatOfTheRowItReplaced`.

**Cost.** The changes of a commit that both replaces the row and moves others are read once more. That was not timed.
