# Y21: a stale new row took the year of a colleague's row

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office entered plot p3 for 2026. Ana's p3, from before the year joined the key, was given 2026 too, and no answer kept both counts.
- **Cause and fix.** Those of [Y20](Y20-recount-moves-to-the-next-year.md). With the lookup mended, `checkNewRows` would have had the table clash whole, since two new rows had one old key. That is what a longer key is for, so it now lets them be.
- **Tests.** `new-row-takes-the-year-of-a-colleagues`, and `defaults.story`.
- **Cost.** If the key's new column has no default, her row has no year, and the table clashes whole.
