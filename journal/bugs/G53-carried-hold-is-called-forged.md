# G53: a hold that a new member carries from an old home is called forged (open)

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A laptop with no work of its own carried an old home's split, and every laptop then warned of unsigned work.
- **Cause.** From reading, a split under the merge of a lander who is not yet listed passes only as a direct parent of that merge.
- **Tests.** `split-from-old-home-is-called-forged`, which is expected to fail.

There was no time to try a fix.
