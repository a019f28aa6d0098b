# Y59: a rebuild that was rolled back tangled its rows

- **Found by** a tester of the fixes, a model.
- **How it showed.** The office dropped the copy and gave the backup its name again. A stale addition was a tangle.
- **Cause.** The original became the successor of its own copy.
- **Fix.** That of [Y50](Y50-stale-work-lands-in-a-backup.md). Also, a table that gets its own name back keeps its ID.
- **Tests.** `rebuild-that-is-rolled-back-tangles-its-rows`, and `copies.story`.
- **Cost.** Stale work on a seeded table that was rolled back clashes with its drop.
