# I19: an approval covered an edit that its curator had not seen

- **Found by** the project's own records, and shown by the tester of the guards, a model.
- **How it showed.** An edit landed between her look and her approval, which another laptop carried home. It was frozen, and she was never told.
- **Cause.** Only her own sync compared the rows, and only after the approval had landed.
- **Fix.** The lander compares them with those of her commit, and holds her approvals if any differ. She then accepts or rejects them in a review.
- **Tests.** `carried-approval-covers-an-unseen-edit`, and `TestAnApprovalWaitsIfItWouldCoverUnseenEdits`.
- **Cost.** A sync with approvals is merged twice. An edit that lands during her review is still covered, and her sync tells her of it.
