# U2: the guide to a new unit overwrote newer values

The tester who kept a real survey, a model, found it. The office weighed a jar again in milligrams, and the guide's `UPDATE` put a stale mass back, or took an absent colleague's side unasked.

There were three causes. A split held the rows that filled a dropped column, but not those that emptied it, so one emptied cell widened the hold to the whole table. The guide converted every held row. And its `resolve --ours --table` settled the table's other clashes unseen.

A row that empties the column is now held by itself. The guide looks at the conflict rows first, converts only cells that still have what the old mass gave, lists the rest for a decision, and answers only the conflict about the column.

Counting a row's versions in `trail_history_catches` was the first idea. It can't tell a jar that was first weighed after the change from one that the change converted.

The three `new-unit-guide-*.sh` in `testdata/faults/season` run the guide's own statement. It costs a longer statement. If a sync of several commits waits whole, the masses of its earlier commits are listed and not converted.
