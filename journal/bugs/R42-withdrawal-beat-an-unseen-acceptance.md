# R42: a curator's withdrawal beat an acceptance that it had not seen

It was a model's lead, and the model that mended it reproduced it. One curator accepted Ben's held site, and another withdrew it with `revert`. Both synced, the site was gone, and nothing asked.

Both sides had the review branch, so the base did, and the revert looked like the only change since. A rejection is marked as a decision in that case, but a withdrawal was not.

A revert that is made on a review branch, of somebody else's commit, now disputes its held rows with a merge that chose to have them. An author's withdrawal of his own work still wins, as his revert would after the acceptance.

The first try looked only among the commits that decide, and so missed a withdrawal that had landed first.

`testdata/faults/reviews/curators-withdrawal-beats-unseen-acceptance.sh` shows it. A merge with a chosen merge on one side now searches the other side's reverts, which was not timed.
