# G62: an old home's merge passed the new home's lock

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** Where names are not proved, a merge that an old home made after a forced move brought a row into a table that the new home had locked.
- **Cause.** `hasLanded` in `rules/suspects.go` believed any lander's merge while names were not proved.
- **Fix.** A merge that `main` lacks is not believed if today's rules are stricter both than its own and than those where its line parted from the shared branch.
- **Tests.** `old-homes-word-passes-a-lock-without-proved-names`.
- **Cost.** The rules of such a merge are read, which was not timed.
