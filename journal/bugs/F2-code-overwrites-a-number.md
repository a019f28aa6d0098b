# F2: a later code overwrote the row whose key is that number

**Found by** the tester of import and export, a model. The tag `0412` overwrote 412, and the plot `1.10` overwrote `1.1`.

**Cause.** A guessed column that could not be widened was not checked at all.

**Fix.** It is checked, and such a cell is refused. See [the rule](../guessed-types.md).

**Test.** `later-code-overwrites-the-row-with-that-number.sh`, `later-plot-1-10-overwrites-plot-1-1.sh` and `TestACodeNeverTakesTheRowOfANumber`.

**Cost.** The import stops until the column is altered, or `--type` confirms it.
