# O10: a served backup was called the home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** As in N2, with `bucket serve`.
- **Cause.** That of N2.
- **Fix.** The remembered role counts only with the endpoint and Azure account that the environment gave when it was found.
- **Tests.** `copy-at-another-endpoint-is-called-home`.
- **Cost.** As for N2.
