# A42: two equal counts became one if any table referred to theirs

The tester of the merge's fixes, a model, found it. An empty table of photos turned off the question of [A9](A9-two-visits-with-one-number.md).

**The cause.** A table with children was always taken for a list of names.

**The fix.** It counts as observations all the same if its key has a reference in it, as that of counts by site and species does.

**Test.** `merge/equal-counts-become-one-if-photos-refer-to-them`.

**The cost.** Two crews who add one plot of a site, with an equal whole number in it, are asked.
