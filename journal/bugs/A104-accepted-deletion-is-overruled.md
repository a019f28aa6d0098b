# A104: a site that was kept after its deletion was accepted lacked the work that had landed

- **Found by** the tester of kept rows, a model.
- **How it showed.** Cy's 5 herons and new sample landed. A curator accepted Ann's stale deletion of the site, whose conflict row showed the 15 herons. She later took Bob's stale 1 heron, and got 11 herons and no new sample.
- **Cause.** Only Ann's commit counted as the row's ending. Cy's work went by the curator's answer.
- **Fix.** The review that accepted a deletion counts as a second ending.
- **Test.** `site-kept-after-an-accepted-deletion-loses-landed-work` and `site-kept-after-an-accepted-deletion-has-each-edit-once`.
- **Cost.** The deleter's reviews are listed for each kept row whose deletion had waited.

This fix was dropped at first, because the model held that what an answer has overruled stays gone. But the promises only allow that work to go, while they demand that an overruled deletion gives back all that it removed. The curator chose between the site and its deletion, and never between 10 herons and 15. So the model was wrong, and was corrected.
