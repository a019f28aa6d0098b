# W75: after a sync changed the columns, counts overwrote the first rows

**Found by** a tester of the page's fixes, a model. It was a regression from [W70](W70-new-column-shifted-the-typing.md).

**Cause.** That fix selected nothing, and held only Tab and Enter. An arrow or Home led to the first cell, as it does in a grid that has just opened, and Ctrl+Enter led to the shifted blank row.

**Fix.** No key selects a cell until the person clicks one or presses Esc. The rule is in `select`, through which every move goes.

**Test.** `internal/ui/e2e/arrow-after-new-columns-overwrites-row-one.test.js`.

**Cost.** A click or Esc, also before F8 or a search leads to a cell.
