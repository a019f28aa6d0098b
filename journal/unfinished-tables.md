# Deletions in a linked table that is unfinished

A linked table has the last word on its rows, so a row that it lacks used to be a deletion. That is wrong when the program that wrote the table failed or was killed. Only one such case was known: a table that had been replaced and left empty.

The rule is in `internal/files/linked/unfinished.go`. A table's deletions are conflict rows if it had over five rows and lost half, if it was written again and is over five rows shorter, or if one of its new rows waits. A log that deletes as many rows as the table had counts as writing it again. One answer settles them all.

## Options

| option | result |
| --- | --- |
| Let a table wait whole while one row waits. | It stops the file's refresh for one slip, and doesn't help a table that was cut short. |
| Ask about every deletion that the log lacks. | A data frame without its one outlier then asks, and `TestAPartComesBackTwice` fails. |
| Ask if the table lost over five rows, and was replaced or halved. | A table of eight rows could still be halved, and so a reload that stopped at three quarters went through. |
| Doubt every key that has become free. | A corrected key then clashes beside any row that waits. Rows are followed by their IDs instead. |

## What is left

A program that is stopped within five rows of the end looks like one that dropped those rows. So does one that deletes under half of a table with `WHERE`, and then fails. The rows stay in the history, and `revert` brings them back.

`TestAWriterThatIsStoppedLosesNoRowsUnasked` stops 40 seeded reloads after a random statement.
