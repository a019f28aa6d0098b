# Y39: turning down a site's deletion revived an unrelated row

The tester of short stories, a model, found it.

**How it showed.** Ben deleted a false sample at the ford, and then the locked weir. Keeping the weir brought the false sample back.

**The cause.** All that a cascade may have done waits with a deletion, and all that waited with it was taken out.

**The fix.** Taking work out goes by the cascade's list of children, where it has one. `review --reject` still turns down all that waits.

**Tests.** `turned-down-deletion-revives-an-unrelated-row`, and `turned-down-deletion-revives-a-row-beside-seeded-ones` and `-beside-thousands` for cascades that list no children.

**The cost.** None. Y81 is left: if the sync also alters the children's table, all its changes there are taken out together, as the conflict row says. Rows can't be put back singly under another definition. `turned-down-deletion-revives-a-row-of-an-altered-table` shows it.
