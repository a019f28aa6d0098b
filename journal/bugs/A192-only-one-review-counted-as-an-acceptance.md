# A192: a pull's or a second review's acceptance was not undone

- **Found by** the tester of the merge, a model.
- **How it showed.** A kept site lacked the landed work that such an answer had removed.
- **Cause.** Only the review that merged the deletion's own hold counted as an acceptance.
- **Fix.** Any review or pull after the deletion counts, if it took the row from its shared parent. What it took from the other parent had never landed, and stays out.
- **What failed.** The first try knew a review by a parent that is a hold. Dee's review waited whole, with no split. The second brought back a reviewer's own unsent sample, which the model found with seed 293. So where a review keeps our row, only deletions that were held on another branch count, as before.
- **Tests.** `site-kept-after-a-pull-accepted-its-deletion-loses-landed-work`, `site-kept-after-two-acceptances-lacks-the-later-work` and `site-kept-after-a-pull-lacks-what-that-pull-overruled`. `TestAKeptSiteHasWhatItsAcceptedDeletionsRemoved` plays random stories. Of 400, 4 failed before the fixes of A191 to A193 and B101 to B104, and none after.
- **Cost.** A kept row is looked up in each of the deleter's later reviews and answered pulls.
