# A161: a hidden new key swallowed a clash of counts

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ben renumbered a frozen bird, added 1 to its 5, and deleted its visit. The office added 2, and `add` gave 6.
- **Cause.** The conflict row about the key had our row for its base.
- **Fix.** Each cell that clashes has its true base there.
- **Tests.** `hidden-new-key-swallows-a-clash-of-counts`.
- **Cost.** None that was measured.
