# Later files in a guessed type

A first file keeps `+44`, `12E3`, `1,2` and a time with an offset as text. A later file used to put them into a guessed type if they parsed. Now such a code does not fit a guess (`isCode` in `internal/files/codes.go`). The first form of the rule refused all that a first file would have kept as text, and so [took `1.0E7` for a code](bugs/F29-exponent-makes-text.md).

A source widens the column by itself, and any other import says how. A key, or a column that a constraint rests on, is never widened by an import, so there the cell is refused. `--type` with the present type confirms the guess.

## The old answers after a change of type

When a guessed `REAL` becomes `TEXT`, the old 2 becomes `2.0`, while the server still has `2`. Two ways were tried.

| way | result |
| --- | --- |
| Read each later cell under the old type, and leave the table's text if they agree. | The table keeps `2.0` for good, and a server's edit from `7` to `007` never comes. |
| Take the server's spelling on the night of the change, but not where the office has corrected or deleted the answer. | The table is the same as after one import. This is what `source_retyped.go` does. |

The price of the second is that the night's commit edits those cells, so a colleague's unsynced correction of one clashes with it.

Making every key like 1.1 `TEXT` was tried too. It would turn depths of 0.5 and 1.5 into text, so only a key that ends in a zero, such as 1.10, is in doubt, and [only if the column does not look measured](bugs/F28-depths-become-text.md).

## The generator

`TestAFeedGivesTheSameHoweverItIsCutIntoNights` plays a server for nine nights, on two laptops. The tables must equal one import of the last download, and the office's marks must stay with their people. It found two faults in the first form of this rule:

- An `INTEGER` with a number of 19 digits could not become `REAL`, and the feed stopped. It now becomes `TEXT`.
- A column that went from `INTEGER` through `REAL` to `TEXT` had `3.0`, while its first download was read as `3`. An earlier download now passes through the same types.
