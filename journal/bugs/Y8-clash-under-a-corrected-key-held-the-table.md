# Y8: one clash under a corrected key held all of a table

The tester of a season's work, a model, found it. Ben's 600 new rows waited with his one clashing count.

**The cause.** The split sought the conflict's new key among changes that had the old one, and fell back on the table.

**The fix.** It also picks the row by its ID. See [following the ID](../following-the-id.md).

**Test.** `season/clash-under-a-corrected-key-holds-the-table`.

**The cost.** One more pass over the sync's changes to that table.
