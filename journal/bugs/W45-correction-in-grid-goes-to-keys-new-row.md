# W45: a correction in the grid went to the row that had taken the key

**Found by** a tester of the page's fixes, a model. After a restart, a value that was refused for the Weir was corrected in the grid and saved for the Mill, which had the Weir's key by then.

**Cause.** Only a correction in the list sent the title that the value was typed for.

**Fix.** A correction in the grid sends that title too, and is refused if the key has another now. The grid still shows the refused value in the row that has the key.

**Test.** `internal/ui/e2e/correction-in-grid-goes-to-keys-new-row.test.js`.

**Cost.** A correction is refused once if a colleague changed its row's title.
