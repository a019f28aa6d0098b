# O52: after a restore, a sync counted the whole history as its own rows

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A sync of one row said that it had added 103.
- **Cause.** The count went by what was unsaved, which is everything once the host is known to have lost changes.
- **Fix.** It counts the commits that the host had never had.
- **Tests.** `sync-after-recovery-counts-whole-survey-as-sent`.
- **Cost.** Rows that a sync only puts back are not in its counts.
