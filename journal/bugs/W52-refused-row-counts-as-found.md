# W52: a refused row counts as found by a search (open)

**Found by** the tester of the page's last fixes, a model. The next row that is typed is refused too, until Ctrl+Enter. It came with W44's fix, which stays, since the old bug stored a wrong row. No fix was tried.

**Test.** `internal/ui/e2e/refused-row-counts-as-found.test.js`, which is expected to fail.
