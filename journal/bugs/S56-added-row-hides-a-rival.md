# S56: a note on a deleted row landed on its neighbour, if a like row was added too

**Found by** the third tester of clients and connectors, a model. The fix of S51 had left it.

**Cause.** A lost rival was inferred from how many like rows there were before and after. A new row made up for the lost one.

**Fix.** The like rows that are gone, or have lost a value, are counted themselves.

**Test.** `sheets/keyless-added-row-hides-a-deleted-rival`.

**Cost.** An import without a key that corrects a row reads the table once more. It was not timed.
