# Y10: no answer gave both a corrected key and an addition

The tester of a season's work, a model, found it.

**How it showed.** The office corrected a site's code, and Ana added 3 herons. `add` was refused, and every other answer lost something.

**The cause.** `add` knew only cells.

**The fix.** It also settles such a `delete` conflict, if the side with the old key changed only counts. The merge still asks, since the addition may have been meant for what the old key stood for.

**Tests.** `addition-does-not-follow-a-corrected-key`, and `losers.story`.

**The cost.** None. The page has no button for it.
