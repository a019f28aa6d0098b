# W89: a deletion that Ctrl+Z took back has a colleague's value refused

**Found by** the tester of the last fixes, a model. Rank 3. It came with f2447418: 3d332976 saves the value. 0.3.0 was not tried.

**How it shows.** Ben edits rows 1 and 2, deletes row 1 by mistake, presses Ctrl+Z and syncs. Ana is typing in another cell of row 2 when her sync brings that. Her value is refused, and stays in the list. The same follows if he edited her row and changed its key, changed the key back in a second commit, and undid both.

**Promise.** page.md refuses a value only once another row is entered under a deleted one's key. W86's journal file says that a deletion which was taken back must not cast doubt on the table.

**Cause.** `noteRow` in `internal/data/vacated/book.go` compares the returning row with the committed one, so its uncommitted edit makes it another row.

**Test.** `e2e/open.test.js`.

**Likeliest cure.** Have Ctrl+Z say that its insert puts a row back, and set no mark then. Otherwise add this to W86's cost, since nothing is lost.

It is open. There was no time to try a fix. The fix that caused it stays, since the bug that it mended was worse.
