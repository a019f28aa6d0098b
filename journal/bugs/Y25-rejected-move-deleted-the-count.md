# Y25: a rejection left the survey without a count that it had

The tester of short stories, a model, found it.

**How it showed.** Ana moved a count to a new, locked site by deleting it and typing it again. The deletion landed and the new row waited, so after a rejection the count was nowhere.

**The cause.** Nothing tied a deletion to a held new row.

**The fix.** `split/retyped.go` holds the deletion of a row that resembles a held new row of the same commit. Across commits, equal small counts would tie unrelated rows, so those are left alone.

**Test.** `season/rejected-move-deletes-the-count`.

**The cost.** A split reads the commits that both deleted rows and made held ones.
