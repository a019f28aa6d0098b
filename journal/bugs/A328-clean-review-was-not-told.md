# A328: an author was not told that a clean review let his row in

**Found by** the tester of field stories, a model.

**How it showed.** Ben's recount waited, Ana reverted hers, and the review had no conflict row. His sync said nothing.

**Cause.** The news told only of answers and rejections.

**Fix.** `news/clean_review.go` tells whoever synced a branch that a review merged with no answer about it. [Q101](Q101-overruled-author-was-told-of-a-clean-review.md) narrowed that to reviews with no answer at all.

**Test.** `author-is-not-told-that-a-clean-review-let-his-row-in`.

**Cost.** One more search of the new commits for each sync. A crewmate whose rows were in that sync is not told.
