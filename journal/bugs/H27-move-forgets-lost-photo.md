# H27: a move forgot that a photo was lost

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `verify --remote` said `ok` at the new home.
- **Cause.** The copying read the ledger without its losses.
- **Fix.** Before the naming, the new host's log calls lost every file that the old home had or had lost.
- **Tests.** `moved-home-forgets-lost-photo`.
- **Cost.** As for H23.
