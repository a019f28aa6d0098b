# W3: values landed in other columns or rows

**Found by** a tester of the page, a model. It showed in seven ways.

**Cause.** Each part of the grid remembered a place, and not what the person saw there.

**Fix.**

| case | now |
| --- | --- |
| Ctrl+Z in a run of Tabs | The run goes on, so Enter returns to its first column. |
| "Same as above" | It reads the last row that was added and still stands. See [W32](W32-day-taken-from-a-strangers-row.md). |
| A row is deleted from elsewhere | It keeps its place, struck out, and a value for it is refused. |
| Rows trade keys | An edit names its row's title, and is refused if that key has another now. So is a value for a row whose `name` has gone to another key: see [W42](W42-value-follows-a-name.md). |
| Rows come after the typing has run past the end | The typing stays without a place until a cell is selected. |
| Keys follow a slow search | They wait for its rows. |
| Quotes in two pasted rows | The spreadsheet's table says how many rows there are. Plain text that reads both ways is refused. |
| A name in one column of a longer key | It picks a row only if the person goes into the list. |

**Test.** In `internal/ui/e2e/aim.test.js`, one for each case.

**Cost.** An edit is refused once if a sync changes its row's title while it is typed. Plain text with one quoted cell of several lines and no other column is refused.

**Still open.** A row without a title, which has neither a name nor a text nor a date, is known by its key alone. If two such rows trade keys, a value goes with the key. So does a value that is begun after the trade in a table with no column called `name`: see [W30](W30-value-follows-a-note.md). `open.test.js` shows both.
