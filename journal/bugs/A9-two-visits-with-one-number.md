# A9: two crews' equal counts became one

The tester of the merge, a model, found it.

**How it showed.** Two crews each numbered their next visit 2, and each saw one heron. The survey had one heron, and nobody was asked.

**The cause.** Rows that both sides insert under one key are one row, and only a `COUNTER` in them clashed when it was equal.

**The fix.** An `INTEGER` other than 0 clashes too, in a table that has parents and no children. See [equal counts](../equal-counts.md).

**Test.** `merge/two-visits-with-one-number-become-one`, and a story in `counts.story`.

**The cost.** One sheet of counts that two people enter now waits.
