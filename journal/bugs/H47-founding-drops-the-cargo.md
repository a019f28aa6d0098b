# H47: the sync that founded an emptied home dropped its cargo

- **Found by** the tester of the core, a model.
- **How it showed.** A laptop with no work of its own on `main` carried nothing, and forgot a colleague's side branch.
- **Cause.** The founding push ended the sync, whose last step takes all the cargo for sent.
- **Fix.** A sync that founds the home goes on to carry its cargo.
- **Tests.** `founding-an-emptied-home-drops-the-cargo`.
- **Cost.** None.
