# A8: two additions to an INTEGER counted once

The tester of the merge, a model, found it.

**How it showed.** Ann and Bob each ran `n = n + 1` on 10, and the survey had 11. `INTEGER` is the type that an import gives a count.

**The cause.** Commits recorded additions only for a `COUNTER`, so the merge saw two equal changes.

**The fix.** They are recorded for an `INTEGER` too, unless it is in a key or a reference. Equal numbers clash if either side added. See [equal counts](../equal-counts.md).

**Test.** `merge/two-additions-to-an-integer-count-once`, and two stories in `counts.story`.

**The cost.** Such a commit has an entry for each row that it added to. Adding to a million rows and committing took 3.9 s of user CPU time, against 2.2 s in 0.5.0, in one run each on a busy machine. Two people who run the same formula to correct a column are asked.
