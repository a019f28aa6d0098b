# A162: samples that were renumbered in two commits come back twice

- **Found by** a tester of the fixes, a model.
- **How it shows.** Ana copies the samples to new numbers, deletes the originals a commit later, and then deletes their site. Keeping the site gives 32 herons for 16.
- **Cause.** The fix of A150 counts only copies that were made during or after the deletion of the originals.
- **Tried.** Counting any row that a query has made since the base mends this story. But if that row is a new sample, the old one is lost unasked, and the site has 3 herons for 19.
- **Fix.** Each copy [is asked about](A150-kept-site-had-its-renumbered-samples-twice.md), which is also the cost.
- **Test.** `samples-renumbered-in-two-commits-come-back-twice`.
