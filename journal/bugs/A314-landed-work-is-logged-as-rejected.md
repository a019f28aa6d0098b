# A314, A321: landed work is logged as rejected

**Found by** the tester of field stories, a model.

**How it showed.** A deletion that only waited beside a locked one landed when that was turned down (A314). A correction came back with its row, when the deletion of that was turned down (A321). The log called both rejected, and `blame` named the curator for the correction.

**Cause.** The standing went by the commit that takes the refused rows out. The review that merges it may bring some of those changes all the same. `blame` stopped at the row which that commit put back.

**Fix.** A write is not turned down if the review changed its row in that very way, or as later work of the same sync did (`standing_brought.go`). A value that the shared branch had already proves nothing, and neither does an equal COUNTER in a review of several branches. `blame` looks behind a deletion that was taken out.

The conflict row and the news still say that the deletion of A314 goes with the locked one. That comes from what is held, which is A312.

**Test.** `landed-deletion-is-logged-as-rejected`, `correction-that-came-back-is-logged-as-rejected` and `TestStandingsGoByWhatAReviewLeft`.

**Cost.** Before a commit is marked, the review's changes to that table are read, up to 100,000 rows. Rows beyond those keep the mark. Not timed.
