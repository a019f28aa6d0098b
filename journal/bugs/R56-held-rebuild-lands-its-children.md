# R56: a held rebuild landed its children's new references

The merge's model found it.

**How it showed.** A member renumbered the sites through a staging table, and updated the samples to match. The rebuild waited and the samples landed, each at the wrong site.

**The cause.** The split took a key that stayed in use for the same row unless a move said otherwise, and such a rebuild records no moves.

**The fix.** Each changed key counts as moved if `Layout.MayRenumber` says so: another table has taken the name, or the table has been marked. The listing goes by the same test.

**Test.** `merges/held-rebuild-lands-its-childrens-new-references`.

**The cost.** Changed children of a changed parent wait with a table that was made again, though its keys may be the old ones. Time was not measured.
