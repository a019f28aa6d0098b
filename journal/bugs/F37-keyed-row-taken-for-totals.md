# F37: a feed's keyed row was taken for totals

**Found by** the tester of the fixes to imports, a model. The row `3,,3,5` happened to add up the two before it, and stopped the night.

**Cause.** The fix of F19 gave sources the test for totals, which ignores a key that is a number.

**Fix.** A download's row that is not called a total is ordinary if its key is whole and has a digit.

**Test.** `keyed-row-of-a-feed-is-taken-for-totals.sh`.

**Cost.** An unnamed row of totals with such a key comes in, as in 0.5.0.
