# B120, B122, B160 and A340: held work that both sides had heard of

The tester of the clients' record, a model, found the first two. The developers of the fix, also models, found the others in nearby stories.

**How they showed.** Ana's change waited, and Ben heard of that. After a review had let it in, his revert of an equal change undid hers too (B122). A site that one curator kept, while another reviewed its held deletion, lacked what its deleter had added (B120).

**The cause.** `findWork` sought work among the commits that only one side has. Both sides have a held commit, though only the side with the review has its rows.

**The fix.** The commit that writes held rows again stands for the edits behind it, if its hold is common. One that was rejected or withdrawn doesn't count.

**What failed (B160).** The first try asked needlessly in 3 of 20 stories, since a held row counted whole if any of its values was left, and also if the row was gone. Now only the values that ours still has count. The second try asked about a withdrawn branch. The third counted such work in a review's own search too, so two branches that were reviewed one at a time asked more than both at once. That failed a story of `TestStoriesThatOnceFailed` in one order of the branches. It now counts only against a revert, or a row that has come back.

**A340 is open.** A held deletion that an answer overruled still counts if somebody else has deleted the row, so the revert of that asks. The tables don't tell the two deletions apart, and reading the review's answers was not tried. The fix stays, since the old bug lost work.

**Tests.** `kept-site-loses-held-work-that-was-reviewed-meanwhile`, `revert-undoes-held-work-that-was-reviewed-meanwhile` and `reverts-near-held-work-ask-only-if-it-stands`. `revert-asks-about-a-held-deletion-that-was-overruled` shows A340.

**The cost.** Such a search also reads the commits behind each reviewed branch. That was not timed.
