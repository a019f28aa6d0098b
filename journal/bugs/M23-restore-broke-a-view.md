# M23: `restore TABLE` left a view broken

- **Found by** the first pass of testers, each a model.
- **How it showed.** The view read a column that the old table lacks, and that could be committed.
- **Cause.** Only foreign keys were checked.
- **Fix.** It is refused if a view that worked would not.
- **Tests.** `restore-of-a-table-breaks-a-view`.
- **Cost.** None.
