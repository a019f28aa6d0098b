# H28: a sound stick was called damaged

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a restore of the home, `verify --remote` of a stick failed for good.
- **Cause.** The check wanted a carrier's copy of the home's `main` to move only forward.
- **Fix.** Any ref may keep that copy's old head.
- **Tests.** `sound-stick-is-called-damaged-after-restore`.
- **Cost.** None.
