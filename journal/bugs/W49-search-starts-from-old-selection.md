# W49: Down moves past the row that a search found (open)

**Found by** the tester of the page's last fixes, a model. If that row was selected already, the value can become a new row. 0.3.0 does the same. No fix was tried.

**Test.** `internal/ui/e2e/search-starts-from-old-selection.test.js`, which is expected to fail.
