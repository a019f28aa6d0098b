# L27: a clone exited 1 with a finished copy

- **Found by** a tester, a model, as a lead from reading.
- **How it showed.** If the disk failed at the last write, `clone` exited 1, and a second one said that the folder already held a database.
- **Cause.** The members' signatures are checked after the copy is finished, and an error there failed the clone.
- **Fix.** It no longer does. The copy then takes `main` as it is, as it does with a long history.
- **Tests.** `failed-clone-leaves-a-finished-copy`.
- **Cost.** Such a copy gives no warning of forged work from before it was made, until `verify --merges` is run.
