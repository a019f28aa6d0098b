# D12: a revoked laptop's work landed on a side branch

- **Found by** a later tester of the operator's tools, a model.
- **How it showed.** A batch that was made before the revocation was swapped in after it.
- **Cause.** A batch did not rest on `main`, though every branch takes its members from there.
- **Fix.** It is made again if `main` moves.
- **Tests.** `revoked-work-lands-on-branch-after-revocation`.
- **Cost.** A push to `main` now also costs the batches of other branches.
