# M77: a new row with an equal count passed over a recount

**Found by** the second tester of the fixes of refills and holds, a model.

**How it showed.** Bob emptied the weir's tally of 1 and counted one more. The office deleted the weir, gave its key to the spring with a count of 1, and renumbered the spring. That landed with no conflict row, and Bob's sighting was gone.
The same happened if the office dropped the table, and made it again with the spring. 0.3.0 has only that second case.

**The cause.** [M76](M76-new-row-passed-over-a-recount.md)'s fix asked whether the office had used a key again, but only about the row's last key. And a table that is made again uses every key again without deleting one.
The first guess, that a refill's replacement was missed too, was wrong: that case already clashed.

**The fix.** `judgeUntouched` asks about every key on the row's way. A side that has lost track of the table counts as having used each key again (`lostTrackOf`).

**Test.** `merges/renumbered-new-row-with-an-equal-count-passes-over-a-recount`, `merges/row-put-in-place-with-an-equal-count-passes-over-a-recount` and `merge/testdata/recounts.story`, which also has the plain rebuilds that must not clash.

**The cost.** A count that is back at its number now clashes with an untraced rebuild, even one that left that row as it was. Time was not measured.
