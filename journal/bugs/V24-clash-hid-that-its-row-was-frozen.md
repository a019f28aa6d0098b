# V24: a clash on an approved visit didn't say that it was frozen

A tester of the page, a model, found it.

**How it showed.** Settling all clashes at once overwrote an approved visit without a word.

**The cause.** The rule goes by what a merge changes, and a clash changes nothing.

**The fix.** The card says that its row is frozen, and the dialog for many counts such rows. Any answer but `ours` names a frozen row or a locked column among what it overrules, and `conflicts` does so beforehand.

**Tests.** `cards.test.js`, and `clash-on-a-frozen-row-says-so`.

**The cost.** `conflicts` tries both answers if a table in its list has such a rule.
