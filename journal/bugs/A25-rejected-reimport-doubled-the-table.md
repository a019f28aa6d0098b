# A25: a rejected reimport left the table doubled

The tester of the merge, a model, found it. 0.4.0 did not have it.

**How it showed.** Ann imported a corrected sheet of 1,500 counts over the old ones. `most-rows` held the deletions, and the new rows landed. The table had both sets, also after the curator had rejected her sync.

**The cause.** New rows waited only if their cells equalled those of deleted ones, and a corrected sheet's don't.

**The fix.** If `most-rows` holds a table's deletions, all of that sync's new rows in the table wait too. The conflict row says how many they are.

Wider forms were tried, which also held new rows beside overwrites, or those of later syncs. They broke three scripts of ordinary work, so those two cases still compare cells.

**Test.** `merge/rejected-reimport-leaves-the-table-doubled`, and `TestRowsThatComeBackUnderNewKeysWaitWithTheirDeletions`, which used to demand that the corrected row lands.

**The cost.** A day's new counts wait beside a slip that emptied their table, and are turned down with it. They stay readable in the history.
