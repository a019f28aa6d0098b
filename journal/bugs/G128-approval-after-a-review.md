# G128: an approval that followed a review covered an unseen edit

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** A curator's sync had a review of one table and an approval in another. The approval landed over an edit that she had never seen.
- **Cause.** I19's fix gave up on any backlog that had a decision.
- **Fix.** It passes over only the commits that a curator's decision brought in.
- **Tests.** `approval-after-a-review-covers-an-unseen-edit`.
- **Cost.** Such a sync is merged twice, like any other with approvals.
