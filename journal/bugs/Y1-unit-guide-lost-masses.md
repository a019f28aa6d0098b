# Y1: the guide to units lost masses once a key was corrected

The tester of a season's work, a model, found it.

**How it showed.** The guide's conversion changed no row, its check listed none, and `ours` dropped the grams.

**The cause.** Both statements found rows by the keys in `trail_held`, which are the stale laptop's. No conflict row showed a value.

**The fix.** It is one of the bugs that [nothing goes unshown](../nothing-goes-unshown.md) ends. The column's conflict row lists the values under their present keys, the guide converts from that list and checks every row, and `resolve` names what goes.

**Tests.** `unit-guide-loses-masses-after-a-corrected-key`.

**The cost.** Listing that conflict row compares the keeper with the base. Its SQL now ends in a comment.
