# A150: a kept site had its renumbered samples twice

**Found by** a long sweep of the merge's model.

**How it showed.** Ana renumbered the samples with a query, and then deleted a site and its samples. An answer that kept the site brought back both the originals and the copies. Three of 20,000 fresh seeds showed it, and no release had it.

**Cause.** Under a foreign key with no action, the deletions just before a parent's count as having cleared its way. The renumbering was taken for one.

**Fix.** If an original comes back that way, each child that a query has made since the base gets a conflict row. The first fix guessed instead, and left the originals out. That lost a counted sample beside an unrelated query's row (A179), and missed a renumbering in two commits (A162).

**Test.** `kept-site-has-its-renumbered-samples-twice`, and three lines of the model's `found.txt`.

**Cost.** That question, also about a new child that was no copy.
