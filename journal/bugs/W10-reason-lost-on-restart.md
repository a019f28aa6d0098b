# W10: a curator's reason was lost on a restart

**Found by** a tester of the page, a model. The author read "Settle the clashes".

**Cause.** The reasons were in the tab's own storage.

**Fix.** The program keeps them as a draft, for that merge.

**Test.** In `internal/ui/e2e/truth.test.js`, "the reason for turning work down outlasts a restart".

**Cost.** None was measured.
