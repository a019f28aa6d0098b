# Y20: an accepted recount of 2025 replaced the row of 2026

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** `year` joined the key, and its default moved on. A plain recount then waited, and `theirs` put it over the next year's row.
- **Cause.** A row's year was looked up by its old key. Once two rows had one old key the lookup was given up, and every row got the present default.
- **Fix.** The lookup takes only the row with the same first key, which is part of its ID. Any other row gets the column's first default. See [first-defaults.md](../first-defaults.md).
- **Tests.** `accepted-recount-moves-to-the-next-year`, and `defaults.story`.
- **Cost.** Such a merge reads the table once more.
