# W76: after a sync in the middle of a new row, counts went to other columns

**Found by** a tester of the page's fixes, a model. The sync brought a new column, and the rows were typed with Tab alone.

**Cause.** [W70](W70-new-column-shifted-the-typing.md)'s fix stopped the typing only in the blank row. Tab also leads on from the end of a row that was saved half typed.

**Fix.** It stops in such a row too.

**Test.** `internal/ui/e2e/sync-in-mid-row-shifts-new-rows.test.js`.

**Cost.** A click or Esc.
