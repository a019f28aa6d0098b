# A155: a kept site got a child that had gone with another

- **Found by** a long sweep of the merge's model.
- **How it showed.** Cy moved a sample to the ford, and deleted the ford. Ana, who had not heard, deleted the weir. When the weir was kept, the sample was at the weir again.
- **Cause.** Any cascade beside the overruled one was passed over, whichever parent had caused it.
- **Fix.** It stands if the child had been moved to that parent, and that is still gone. The first try asked only whether the parent was gone. By that rule Ana's stale cascade would have kept the sample from coming back with the ford.
- **Test.** `kept-site-gets-a-sample-that-went-with-another`.
- **Cost.** A search for the base of the two commits, for each child that went with two parents.
