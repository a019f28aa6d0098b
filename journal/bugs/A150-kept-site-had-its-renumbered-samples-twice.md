# A150: a kept site had its renumbered samples twice

**Found by** a long sweep of the merge's model.

**How it showed.** Ana renumbered the samples with a query, and then deleted a site and its samples. An answer that kept the site brought back both the originals and the copies. Three of 20,000 fresh seeds showed it, and no release had it.

**Cause.** Under a foreign key with no action, the deletions just before a parent's count as having cleared its way. The renumbering was taken for one.

**Fix.** Such a deletion gives nothing back to a table if a query has since made any of the children that came back there.

**Test.** `kept-site-has-its-renumbered-samples-twice`, and three lines of the model's `found.txt`.

**Cost.** One more lookup for each child that a query made.
