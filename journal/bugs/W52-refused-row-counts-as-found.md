# W52: a refused row counted as found by a search

**Found by** the tester of the page's last fixes, a model. The next row that was typed was refused too. It came with W44's fix.

**Cause and fix.** The grid counted the refused new rows that it lists among those found. It now counts stored rows only. See [W49](W49-search-starts-from-old-selection.md).

**Test.** `internal/ui/e2e/refused-row-counts-as-found.test.js`.

**Cost.** None is known.
