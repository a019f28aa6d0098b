# Z5: answers for many orphans took the square of their number

**Found by** the tester of size and bad links, a model.

**How it showed.** `resolve --theirs` took 0.9 s for 2,000 deleted sites, and over 43 s for 16,000. A merge of many replaced rows beside a renumbering grew alike (Z9).

**Cause.** Each lookup among the conflict rows stepped over all those that the statement had removed after it.

**Fix.** `Cursor.Within` ends a move at a deletion that lacks the prefix.

**Test.** `TestASeekWithinAPrefixPassesNoOtherDeletions` counts the steps. In the two benchmarks, eight times the rows now take six to eight times as long.

**Cost.** None.
