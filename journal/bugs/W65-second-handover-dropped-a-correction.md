# W65: a value that was corrected in the old tab was not taken to the new one

**Found by** a tester of clients and connectors, a model. It was new with the fix of W59.

**Cause.** A run takes each name in once, and a correction kept its entry's name.

**Fix.** An entry that has changed is handed over under a new name, and its old one is forgotten. The old tab says again that only it has the correction.

**Test.** The last of `internal/ui/e2e/handover-repeats-saved-values.test.js`.

**Cost.** None known.
