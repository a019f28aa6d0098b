# H24: a revocation on a former home was called shared

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A curator who had not heard of a move was told `shared: true`, and the stolen laptop went on working.
- **Cause.** The remote's role was read before the fetch, and its branches were taken for the survey's.
- **Fix.** The role is read after the fetch, and only the survey's own `main` makes a change count as shared.
- **Tests.** `revocation-on-former-home-is-called-shared`.
- **Cost.** None.
