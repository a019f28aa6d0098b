# A50: in a review of two branches, the second one's deletion was undone

The tester of field stories, a model, found it.

**How it showed.** Dee added one sample's 30 mayflies to another, and deleted the first. Ann had deleted the site. The curator kept it for Bob's branch, and the sample came back, so the 30 counted twice.

**The cause.** Dee's deletion equalled Ann's cascade, and so it landed. The answer asked only Bob's side whether the sample was gone.

**The fix.** As for [A51](A51-kept-site-revived-a-deleted-sample.md).

**Tests.** `second-held-branch-loses-its-deletion`, and `TestAKeptSiteIsAsIfNeverDeleted`.

**The cost.** That of A51.
