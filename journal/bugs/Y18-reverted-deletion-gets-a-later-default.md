# Y18: a reverted deletion came back in another year

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office added `year DEFAULT 2025`, and later made the default 2026. Reverting a stale laptop's deletion brought a row of 2025 back as one of 2026.
- **Cause.** A merge gave a row that lacked a column the column's present default. The catalog already had the first one as `Backfill`, but only a clock's default read it.
- **Fix.** Such a row gets the `Backfill`. See [first-defaults.md](../first-defaults.md).
- **Tests.** `reverted-deletion-gets-a-later-default`, and `defaults.story` in package merge.
- **Cost.** A merge across both the new column and its new default rewrites the base's table once more.
