# W17: the Add row form shifted each row after the first

**Found by** a tester of the page, a model. The first value of the second row became its key.

**Cause.** The form opened past an automatic key, but began later rows past a made-up UUID only.

**Fix.** The form and the grid share one test for a key that needs no typing. The form goes back to such a key only if it was typed in the last row.

**Test.** In `internal/ui/e2e/aim.test.js`, "the form begins each row past an automatic key".

**Cost.** None was measured.
