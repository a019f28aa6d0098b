# G73: a revoked laptop's new branch was put back from an old home

- **Found by** the tester of the fixes of guards, a model.
- **How it showed.** After a forced move, Mal was revoked at the new home. The old one came back, and she started `north` there. A colleague's sync put that on the new home, and nothing waited.
- **Cause.** `putBackRef` doubted a former home's word only for `main`. A branch that the host lacks has no rules yet, so that word also waived the check of its names against the members of `main`.
- **Fix.** It asks `MustJudgeAgain` for such a branch too. On a branch that the host has, names were checked already.
- **Test.** `revoked-laptops-branch-from-an-old-home-is-put-back`.
- **Cost.** After a move and a revocation, a lost branch with honest work of that laptop waits for a curator, as `main` does.
