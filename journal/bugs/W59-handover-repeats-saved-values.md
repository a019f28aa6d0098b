# W59: a second handover listed saved values again

**Found by** a tester of the page's fixes, a model. The old tab still said that only it had them, and the new one that the program was not answering.

**Cause.** Neither tab noted what had been handed over.

**Fix.** The old tab says that the values were sent, rewords their problem, and names the entries that it has corrected since. The new run takes each entry in once, and a receipt among the drafts says which. The browser kept that at first, but it keeps nothing from one run's address for the next, so a third run took them in again.

**Test.** `internal/ui/e2e/handover-repeats-saved-values.test.js`.

**Cost.** Each handover leaves a small file that is never removed.
