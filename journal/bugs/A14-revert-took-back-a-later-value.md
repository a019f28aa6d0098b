# A14: a revert took back a value that a colleague had typed later

The tester of the merge, a model, found it.

**How it showed.** Ann typed 20. Bob typed 15, counted again, and typed 20. Her revert gave the old 12, unasked.

**The cause.** A revert compared only values.

**The fix.** It also reads who has written those places, and asks there. See [who else wrote](../who-else-wrote.md).

**Test.** `merge/revert-takes-back-a-value-that-was-typed-later`, and `TestARevertAsksWhereverOtherWorkWrote`.

**The cost.** A revert reads the commits that have edited its rows since. If any key has changed since, it reads all that edited its tables.
