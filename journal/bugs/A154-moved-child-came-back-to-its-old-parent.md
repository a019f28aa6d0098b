# A154: a moved child came back to the parent that it had left

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ben moved a sample away from the weir, or emptied its site, and Ana deleted the weir. An answer let the sample go. When another answer kept the weir, the sample was back there.
- **Cause.** A child that has had a conflict row is left to that. The row was sought under the keeper's key, though it has the base's. And nothing knew of an answer in an earlier merge.
- **What is mended.** The row is sought under both keys, so the story with one review is right.
- **What failed.** For two reviews, we let a child stay deleted if the keeper had taken it from its parent. That guessed that an answer had let it go, and lost rows ([A194 to A196](A194-kept-site-lacked-a-moved-child.md)), so it was undone. A fix has to find the answer itself.
- **Test.** `moved-sample-comes-back-to-the-site-that-it-left`.

**The cure.** The child is in doubt, and gets a conflict row with no default side. See [the decision](../answers-never-guess.md).
