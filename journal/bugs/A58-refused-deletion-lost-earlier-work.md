# A58: turning down a locked site's deletion lost its author's earlier work

The tester of field stories, a model, found it.

**How it showed.** Ann committed a sample and a correction, and later deleted the site by a slip. A lock held that. `ours` kept the site without either.

**The cause.** A rule's rows are put back as the base has them, and that never went through `giveBack`.

**The fix.** Once a branch's rules have their answers, each row that was put back goes through `giveBack`. The rules then judge what came back, and a table in which they would hold it gets conflict rows instead.

The first try only asked about a child that Ann had deleted by hand. `resolve --ours` answered that too, so a count that she had added to another row was there twice. Such a deletion is now made again. It asks only if ours has changed the row, or if something is turned down into which the row may have been moved.

Under `SET NULL`, all changes to the child table were turned down with the site. Now only the rows that the cascade lists are, and they get their other cells back.

**Tests.** `turned-down-locked-deletion-loses-the-weeks-work`, and the three other scripts whose names start so.

**The cost.** The answer looks up each row that was put back, and does so twice if a rule guards any of them.
