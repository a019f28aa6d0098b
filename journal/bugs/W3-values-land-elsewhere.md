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

**Rows without a name.** A row was at first known by its key and its title, so a trade of keys went unnoticed in a table with no column called `name`. Now each row comes with a sighting: the last commit, the key that the row had in it, and a hash of its cells. An edit sends the sighting of the row that stood in its place when the typing came there, and so does an undo. The program follows the recorded moves and deletions from that commit, and refuses the edit unless they lead to its key (`internal/repo/inspect/sighting.go`). Where nothing is recorded, only a row whose cells are all as they were passes. `internal/ui/sighting_test.go` and `internal/ui/e2e/traded-keys.test.js` show that.

A sighting names no uncommitted tree of moves, since a commit prunes those and cleanup removes them. The grid doesn't follow a row to its new key, for the reason that the merge doesn't: the value may have been meant for what the key stood for.

**What that costs.** A commit drops the moves of rows that are new in it. So if another program changes and commits a row that the page has shown only as uncommitted, the next value for it is refused once. An edit after a commit walks the commits since its sighting, which was not measured.

**What no record tells.** Within one commit, a row that is deleted and added again under its key is the same row to the database. [W83](W83-script-retyped-rows-under-other-keys.md) has the page doubt such a row.
