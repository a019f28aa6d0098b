# Y52: keeping a site deleted its visit

- **Found by** a tester of the fixes, a model.
- **How it showed.** Visits were seeded from sites. The answer that brought a site back deleted its visit, with Ben's count.
- **Cause.** A table that shared only the key was taken for an archive.
- **Fix.** Such a table is not searched. An edit's answer removes a copy only if one commit moved the row. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `kept-site-loses-its-seeded-visit`, and `copies.story`.
- **Cost.** Y67 is open.
