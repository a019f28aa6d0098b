# N16: `sync` said that nothing was saved after it had landed an invitation

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** It exited 5 when the link died after the first swap.
- **Cause.** The swap for the members was forgotten.
- **Fix.** If that swap was or may have been made, a later failure exits 6, and says so.
- **Tests.** `sync-exits-5-after-landing-members`.
- **Cost.** None.
