# N22: an `UPDATE` of both `take` and `value` emptied the cells that it had no answer for

**Found by** the tester of clients and connectors, a model. Two `CASE`s answered two clashes, and the third became NULL.

**Cause.** With both columns NULL, the NULL was taken for the value.

**Fix.** Such a row stays open. `SET value = NULL` alone still empties a cell.

**Test.** `clients/answer-by-case-empties-other-cells`.

**Cost.** None.
