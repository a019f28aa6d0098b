# Y28: turning down an index dropped a week's counts

The tester of short stories, a model, found it.

**How it showed.** The conflict row said only that the definition had changed, and `ours` dropped all of the member's rows in that table.

**The cause.** A table whose definition waits, waits whole. The row named the other tables that went with it, but never its own rows.

**The fix.** It counts them: "changes the definition of counts, and changes to 2 rows of counts go with that".

**Tests.** `turning-down-an-index-drops-the-weeks-counts`.

**The cost.** The rows still go with the definition. To keep them, the curator accepts both and drops the index.
