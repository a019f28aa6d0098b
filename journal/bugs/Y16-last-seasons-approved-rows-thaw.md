# Y16: last season's approved rows thawed

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** After that change of season, a member overwrote approved rows of the renamed table.
- **Cause.** That of [Y15](Y15-last-seasons-rows-land-in-the-new-table.md). A rule follows a table's ID.
- **Fix.** That of Y15.
- **Tests.** `last-seasons-approved-rows-thaw`.
- **Cost.** The rule must be set again for the new season's table. A whole copy still takes the rule along (Y65).
