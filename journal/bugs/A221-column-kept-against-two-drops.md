# A221: a column that is kept against two drops has only one's value

- **Found by** the developer of B104's fix, a model, by reading.
- **How it showed.** Ann added 2 to a count, and Cy 140. Each dropped the column. When it was kept, it had only one of the additions.
- **Cause.** `withDroppedValues` writes each drop's cells over the last one's. An acceptance counts as a drop there.
- **Why it stayed open in 0.6.0.** No fix was tried. That code rebuilds one side before the rows are merged, and can neither read additions nor make a conflict row.
- **Test.** `column-kept-against-two-drops-loses-an-addition`.

**The cure.** Keeping the column is refused. The second of the two reverts that this names shows both counts. See [the decision](../answers-never-guess.md).
