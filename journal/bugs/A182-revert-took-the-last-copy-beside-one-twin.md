# A182: a revert took the last copy of a sheet if one twin was left

The tester of reverts, a model, found it.

**How it showed.** The curator kept two copies of a sheet, and deleted 19 of Bob's 20 rows as duplicates. Ann's revert of her import then left one row, unasked.

**The cause.** The revert asked only if nothing was left of the other copy.

**The fix.** It asks unless all of the other copy is left.

**Tests.** `revert-takes-the-last-copy-if-one-twin-is-left`.

**The cost.** Every row of her import then clashes, even one whose twin is left.
