# W28: Copy of a huge result hung

**Found by** a tester of the page, a model. Copy of a slow query was always refused.

**Cause.** The rows were not closed at the limit, so all were read. A browser lets a page copy only just after a press, and the query ran again first.

**Fix.** The rows are closed. A result that is shown whole is copied as it is, and any other is kept, so a second press copies it at once.

**Test.** In `internal/ui/e2e/truth.test.js`, "a result without an end is refused a copy". The slow query has no test.

**Cost.** None was measured.
