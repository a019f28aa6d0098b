# T100: a linked file was never refreshed after `gc` took its first catalog (also Z41)

**Found by** the tester of upgrades, a model.

**How it showed.** A file was linked at a commit that was then undone and collected. Refreshes said `missing chunk`, for a part of 0.5.0 with `--without` (T100) and for a file with `--point` (Z41).

**Cause.** Both read the catalog that the file was linked with, which nothing keeps.

**Fix.** They do without it. The part goes by the names that it has now, and the points by those that they were given. To keep the catalog from `gc` would not help the files that have already lost it.

**Test.** `old-part-is-never-refreshed-after-a-gc` and `gc-stops-the-refresh-of-a-file-with-points`.

**Cost.** Such an old part can't know the first name of a left-out table that was renamed under 0.5.0, so T81's fix doesn't reach it. [Z43](Z43-first-catalog-is-kept.md) tells of a point's own column that is renamed.
