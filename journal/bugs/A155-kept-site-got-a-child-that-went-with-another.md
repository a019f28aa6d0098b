# A155: a kept site got a child that had gone with another

- **Found by** a long sweep of the merge's model.
- **How it showed.** Cy moved a sample to the ford, and deleted the ford. Ana, who had not heard, deleted the weir. When the weir was kept, the sample was at the weir again.
- **Cause.** Any cascade beside the overruled one was passed over, whichever parent had caused it.
- **What failed.** The first try let a cascade stand if its parent was gone. By that rule Ana's stale cascade would have kept the sample from coming back with the ford. The second also asked that the child had been moved to that parent. It lost a row ([A190](A190-child-was-lost-though-both-parents-were-kept.md)), and was undone.
- **Test.** `kept-site-gets-a-sample-that-went-with-another`.

**The cure.** The child is in doubt, and gets a conflict row with no default side. See [the decision](../answers-never-guess.md).
