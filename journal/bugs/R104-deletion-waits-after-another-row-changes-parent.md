# R104: moving one site to another river made the deletion of any other wait

**Found by** the tester of the fixes of the merge and the review, a model. It came of the fix of [R95](R95-cascade-through-a-reassigned-row.md), and no release has it.

**How it showed.** Ben moved the ford to another river, deleted the bay with its sample, and had a clash about the weir. The bay and its sample waited too.

**Cause.** One flag said that some row above had got another parent. Every child that was deleted later then waited with anything in any table above.

**Fix.** `split/passed.go` keeps which rows got a parent, and by which foreign key. Only a child below such a row waits with any row, and only with those of the tables beyond that key.
A row that appears under a new key counts too. The flag had missed a site that was renumbered as it changed rivers, and so lost its children's children.

**Tests.** `merges/deletion-of-a-site-waits-after-another-changes-its-river`, `merges/unrelated-deletion-lands-after-work-on-children`, and `merges/cascade-through-a-reassigned-row-waits-however-it-is-committed` for what must still wait.

**Cost.** The split keeps those rows' keys in memory, which was not measured. If the sync also alters a table above, the rows below can't be told apart, and all wait as before, but only with the tables beyond that key.
