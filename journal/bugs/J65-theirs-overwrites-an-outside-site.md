# J65: `theirs` for a part's new site overwrites one outside it

[J2's fix](J2-visits-of-a-new-site.md) left it. To the merge, two inserts under one key are one row, so the answer replaces that row's cells and its children stay.

**Tried.** The table was made to wait in the file while a new row has a rival. That passed `theirs-for-a-new-site-overwrites-an-outside-one`. But it held back all the table's other edits, and lost the right answer, `both` with a new key, so `TestANewSiteCanBeKeptUnderAnotherKeyWithItsVisits` failed.

A cure must refuse only `theirs`. A conflict row would then have to store that its two sides are different rows, which was too large a change before the release.

**Fix.** [The table waits after all](../linked-files-wait.md).
