# V24: a clash on an approved visit didn't say that it was frozen

A tester of the page, a model, found it.

**How it showed.** Settling all clashes at once overwrote an approved visit without a word.

**The cause.** The rule goes by what a merge changes, and a clash changes nothing.

**The fix.** The card says that its row is frozen, and the dialog for many counts such rows. The command line doesn't say it yet.

**Tests.** `cards.test.js`.

**The cost.** None without that rule.
