# T47: readers took a backup drive for the home

**Found by** a tester of the fixes, a model.

**How it showed.** `pull`, `fetch` and `clone` exited 0 without a colleague's saved row, where `sync` said that the files were copies.

**Cause.** Only writers asked for [X7's sign](X7-backup-drive-under-the-homes-letter.md).

**Fix.** The two places where readers learn of a former home ask for it too. A clone is still made, since it may be needed to name the home.

**Test.** `pull-reads-a-backup-under-the-homes-letter`.

**Cost.** One listing of a small folder in each fetch from a folder, and one more read of the manifest in a clone. A bucket gets no more requests.
