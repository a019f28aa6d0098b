# R95: a cascade through a row that had been given another parent landed without its cause

**Found by** the fixer of imports, a model, who tried `REPLACE` on the fix of [R91](R79-cascade-of-a-reassigned-child.md). One commit moved a site to another river. A later one replaced that river, and entered the site again without its sample. The river was held and rejected, but the sample's deletion had landed. 0.3.0 does the same.

**Cause.** The sample had always had its site, so only the rows above it in the base were looked at. The site showed no deletion.

**Fix.** Once a commit has given a row above another parent, a child that a later commit may have deleted by cascade waits whenever anything waits in a table where that cascade may have begun (`split/passed.go`). [R104](R104-deletion-waits-after-another-row-changes-parent.md) narrowed that to the children below that row.

**Test.** `merges/cascade-through-a-reassigned-row-lands-without-its-cause`.

**Cost.** Such a child may wait without need. A split of several commits reads their changes to the tables between once more, which was not timed.
