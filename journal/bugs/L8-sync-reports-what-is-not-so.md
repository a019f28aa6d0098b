# L8: a sync reported what was not so

- **Found by** the first pass of testing, a model.
- **How it showed.** It said "up to date" while its work waited whole, gave `waits_whole: false` if it could not catch up, and exited 3 for a colleague's held row.
- **Cause.** The first line did not look at the report. The second was worked out only from the fetched branches. The third took the laptop's head for its own work, whoever had made it.
- **Fix.** The line asks what the JSON does. The verdict says whether the work waits whole. Carried work is the laptop's own only if its author is.
- **Tests.** `up-to-date-is-said-while-behind`, `cut-sync-denies-waiting-whole` and `carrying-a-held-row-exits-3`.
- **Cost.** A few bytes in a record whose work waits whole.
