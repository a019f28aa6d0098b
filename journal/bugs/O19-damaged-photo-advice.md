# O19: a damaged photo advised a recovery that mends nothing

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote recover` said that none was needed.
- **Cause.** All damage on a host had one piece of advice.
- **Fix.** A damaged photo has an error of its own, `ErrFileDamaged`, which advises `verify --remote --repair`.
- **Tests.** `damaged-photo-advises-useless-recovery`.
- **Cost.** None.

## A sync of the first release's commits called every row changed

A commit of format 1 records only its weight, which the sync reported as changed rows. The sync now compares such a commit with its parent. `first-releases-deletions-are-told-as-changes` shows it. That one sync reads those commits' rows, which was not timed.
