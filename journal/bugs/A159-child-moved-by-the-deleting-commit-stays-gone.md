# A159: a child that the deleting commit had moved stays gone

- **Found by** the developer of A155's fix, a model, in a variant of that story.
- **How it showed.** In one commit Cy moved a sample to the ford, and deleted the ford. When the ford was kept, the sample stayed deleted.
- **Cause.** What comes back is read from the commit's parent, where the sample is at another site. The commit records that a cascade reached it, but not from which row.
- **Why it stayed open in 0.6.0.** No fix was tried. The commit would have to record that row, or each kept parent would have to ask about all such children.
- **Test.** `kept-site-lacks-a-sample-that-the-deleting-commit-moved-there`.

**The cure.** A kept parent asks about each child that the commit's cascades took, and whose committed parent stayed. See [the decision](../answers-never-guess.md).
