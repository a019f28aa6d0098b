# R61. A refusal named "the row with a row"

**Found by** the tester of the fixes of answers, a model.

In a table without a key, the refusal of an answer didn't say which row had been edited.

**Cause.** It described the row by its key.

**Fix.** Such a row is shown by its cells, cut short if they are long.

**Test.** `refusal-names-the-row-with-a-row`.

**Cost.** None but in the refusal.
