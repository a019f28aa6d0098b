# B140: a curator's own deletion waited if she had also made a table

**Found by** the simulation, with the seeds 930016698, 930009765 and 930019748 on 0c03aecb.

**How it showed.** A curator merges a side branch with a member's small change to a table, deletes many rows there herself, and makes another table. `most-rows` held her rows and his.

**Cause.** Curators' rows are left out of the count only if a key names one row throughout the sync. The test for that was that no definition at all had changed.

**Fix.** For `most-rows`, only the definition of the table itself must be the same in each commit (`allDefineAlike` in `rules/breach_rows.go`).
Locked columns and frozen rows reach across tables, so they keep the stricter test.

**Tests.** `curators-deletion-waits-beside-her-new-table`. `members-deletion-waits-however-the-table-is-redefined` shows that six changes of definition let no member's deletion through.

**Cost.** Such a sync reads each commit's edits of the breached tables. That was not timed.
