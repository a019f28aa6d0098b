# M7: a new view followed renames by its words

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A view that was made beside a rename or a drop came to read another column, and gave other rows.

**The cause.** The merge had a renamer of its own that knew no scopes, aliases or compound queries.

**The fix.** SQLite renames the view in a mirror of the tables (`ddl.RenameInView`), as it does for `ALTER TABLE`. That also tells whether a view reads a dropped column. The merge's own renamer now handles only checks.

**Tests.** The four `merges/new-view-*` scripts, and `identities.story`.

**The cost.** A merge with renames opens an SQLite connection for each view that mentions a renamed name. Not measured.
