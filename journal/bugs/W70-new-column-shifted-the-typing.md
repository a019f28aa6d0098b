# W70: after a sync brought a new column, counts went to the next column or the next row

**Found by** a tester of clients and connectors, a model.

**Cause.** The grid took any difference in the columns for another table. It then forgot where a run of Tabs began, and didn't keep the rows in their places.

**Fix.** It is the same table while each column keeps its position and its type, and the typing goes on. Otherwise the same keys would lead to other columns, so the grid selects nothing, says why, and keeps aside what is typed until a cell is selected. It does so too if the blank row gets longer, since Tab leads past its end to the next row.

**Test.** `internal/ui/e2e/new-column-shifts-the-typing.test.js`.

**Cost.** In those cases, someone who has edited the table in this tab must select a cell again.
