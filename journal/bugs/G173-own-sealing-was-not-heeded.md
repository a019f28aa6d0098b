# G173: a curator sent what she had just made private

- **Found by** a tester of the fixes, a model.
- **How it showed.** She committed a sealing on `main`, and first synced a side branch that had an unsent plain value.
- **Cause.** The check before sending looked only at the survey's `main`.
- **Fix.** It looks at her own too, for the commits that it lacks. Those that it has are the column's readable past.
- **Tests.** `curator-sends-what-she-has-just-made-private`.
- **Cost.** A side branch's sync reads one more catalog.
