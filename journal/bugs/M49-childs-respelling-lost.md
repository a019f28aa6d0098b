# M49: a child's own spelling was lost to its parent's

The second tester of the merge's fixes found it. It was a model.

**How it showed.** One side respelled a `NOCASE` site and its sample as `Weir`, and the other typed `WEIR` in that sample. `WEIR` was gone with no conflict.

**The cause.** Since the fix of M38, once either side's reference had taken the parent's spelling, both sides' references got it.

**The fix.** `tookSpelling` says no if either side gave the reference a spelling of its own. The cells are then compared as they were written.

**Tests.** `merges/childs-respelling-is-lost-to-its-parents`.

**The cost.** Not measured.
