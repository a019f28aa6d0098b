# Y27: `both` put a new count at the other site

The tester of short stories, a model, found it.

**How it showed.** Ana changed a site's code and entered a count there, while Ben edited the site. After `both`, her count was at his site.

**The cause.** The merge has their children follow our key. `both` added only the parent. The answer that gives their row a new key already took the children along, by code of its own.

**The fix.** Both answers now use that code. A child that theirs gave the parent follows their row, with its own children. An old child stays with ours. If theirs has edited it, or it clashes, nothing says whose it is, and the answer is refused.

**Tests.** `both-puts-her-new-count-at-the-other-site`, and four stories in `shown.story`, in both directions.

**The cost.** Those two refusals.
