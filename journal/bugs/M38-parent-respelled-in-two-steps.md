# M38: a child that only followed its parent clashed

The tester of the merge's fixes found it. It was a model.

**How it showed.** A `NOCASE` site went from `weir` to `x` and then to `Weir`. A colleague's correction of its sample waited.

**The cause.** The fix of M5 assumed that no cascade had run if the parent's two names were equal by its collation.

**The fix.** Under a key that cascades, a child that has taken just the parent's new spelling has followed it (`tookSpelling`).

**Tests.** `merges/parent-respelled-in-two-steps-clashes-with-childs-correction`.

**The cost.** A child that somebody respells along with its parent counts as having followed it too.
