# Y39: turning down a site's deletion revived an unrelated row

The tester of short stories, a model, found it.

**How it showed.** Ben deleted a false sample at the ford, and then the locked weir. Keeping the weir brought the false sample back.

**The cause.** All that a cascade may have done waits with a deletion, and all that waited with it was taken out.

**The fix.** Taking work out goes by the cascade's list of children, where it has one. `review --reject` still turns down all that waits.

**Tests.** `turned-down-deletion-revives-an-unrelated-row`.

**The cost.** None.
