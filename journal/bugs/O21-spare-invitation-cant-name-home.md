# O21: a spare invitation could not name a restored home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote home --force` said to sync first, however often she had.
- **Cause.** It asked the lost home's `main`, which could never list her laptop.
- **Fix.** A copy applies the rules now, so its `main` decides if it has all of the lost one's.
- **Tests.** `spare-invitation-cant-name-restored-home`.
- **Cost.** None.
