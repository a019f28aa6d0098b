# A75: a row was doubled if its table was reloaded under a passing key

The model of the merge found it, in seed 710355.

**How it showed.** Two copies of Bob's folder committed one new sample. Ann got the first, gave the table another key, renumbered its rows with a query, and put the key back. The second then landed beside her copy, unasked.

**The cause.** The merge seeks such a row among those that her commits ended. It can't read a commit that has another key, and took that for no change.

**The fix.** If a query filled the table in such a commit, and the other side has a new row that may be among its originals, the table clashes whole.

**Tests.** Two stories in the model's `found.txt`.

**The cost.** That clash.
