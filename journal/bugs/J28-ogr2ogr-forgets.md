# J28: a file that had been through ogr2ogr forgot what was refreshed

**Found by** the tester of linked files, a model.

**How it showed.** A stale 6 in such a copy overwrote Ben's 7.

**Cause.** A missing list was taken for an empty one.

**Fix.** The header says that there was one. If it is gone, every edit or deletion of an old row is asked about.

**Test.** `copy-by-ogr2ogr-forgets-what-was-refreshed`.

**Cost.** Those questions, until `link --reloaded`. At first they ended with the next refresh, which a tester, a model, showed to be too soon (J30, `refresh-after-ogr2ogr-ends-the-doubt`). A copy that `link --copy` made has no list, and is not affected.
