# T102: the imported copy of an old linked file overwrote a refreshed value

**Found by** the tester of upgrades, a model.

**How it showed.** `import --all` of a copy that `ogr2ogr` had made put a stale 6 in place of a 7.

**Cause.** A file of 0.5.0 doesn't say whether refreshes replaced anything. T64's fix assumed so only for a file that is still linked.

**Fix.** An import assumes so too, unless the file is an export, which no refresh has touched.

**Test.** `imported-copy-of-an-old-linked-file-overwrites`.

**Cost.** The edits in such a copy are asked about even if the file was never refreshed.
