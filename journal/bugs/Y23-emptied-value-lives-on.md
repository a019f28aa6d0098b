# Y23: an emptied value lived on in its new table

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office moved `sites.ph` to a table of its own, while Ana emptied a false reading. Her sync landed, and the reading stayed.
- **Cause.** The merge looked for a dropped column's successor only in the same table.
- **Fix.** Any new column or table counts, and so does any table that was filled from this one. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `emptied-value-lives-on-in-its-new-table`, and `copies.story`.
- **Cost.** Such a cell also waits if the new column has nothing to do with it.
