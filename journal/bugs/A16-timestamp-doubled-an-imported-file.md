# A16: a timestamp doubled a file that two people imported

The tester of the merge, a model, found it.

**The cause.** Under made-up keys, the search for twins compared defaults too, and each laptop's clock differs. A changed type hid twins in the same way.

**The fix.** It leaves out constant defaults, UUIDs, and a clock's column if the first rows have at most two values in it. Values are compared as text.

Leaving out every column with such a default was turned down. Two days' files that bring their own times would have looked like one.

**Test.** `merge/one-file-imported-twice-is-doubled-by-a-timestamp`.

**The cost.** Two files that differ only in one date, in a column whose default is the clock, are asked about.
