# I15: a kept parent brought back children that were deleted by hand

It was known from the design of [the cascade's list](../cascades-in-a-hold.md).

**How it showed.** One commit deleted a false sample and then its site. If a query had made the samples, or there were over 4,096, keeping the site brought the false one back.

**The cause.** Such a cascade lists no children, which stands for all.

**The fix.** Its commit lists the children that it deleted by hand, in field 78. A longer list of the cascade's own was not built: ten million children would take 40 MB, and it says nothing about a query's copies. A wrong entry would lose a child, so the digests are 8 bytes long, and the list counts for nothing after an `undo`, a restore or a query that fills the table. Those commits, those of 0.5.0, and deletions by hand past the first 4,096 still bring the rows back, and `conflicts` names them first. An old commit holds nothing by which the two kinds could be told apart.

**Tests.** Four stories in `shown.story`.

**The cost.** A hash and a look-up for each child that is deleted by hand, and at most 32 KB for a table in such a commit.

**The cure.** The remainders above are mended too. A whole list survives one `undo`, and without a list each child is asked about. See [the decision](../answers-never-guess.md).
