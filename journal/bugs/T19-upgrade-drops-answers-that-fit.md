# T19: the upgrade dropped answers that still fitted (also T20)

**Found by** the tester of the operator's tools, a model.

**How it showed.** An open review lost the answer to a deletion if another branch added a column. One that had sealed a late value was said to have lost edits, and had not.

**Cause.** An answer was matched by its rows' text, which was logged without the new column. And an answer that is given again is sealed with other random bytes.

**Fix.** Rows are matched without their empty cells, and private cells are compared by their values. A row that has gained a value, as from a default, is another question, and still asks again. A curator who can't read the column still gets the note, since she can't tell the two cells from an edit.

**Test.** `upgrade-drops-answers-that-still-fit` and `upgrade-says-sealed-answers-were-dropped`.

**Cost.** None.
