# M87. An edited export and a new season tangle a colleague's addition

**Found by** the tester of the fixes of the merge and the review, a model. 6634f4e0 brought it in, so 0.3.0 does not have it.

**How it showed.** Ann exported the tallies, deleted one line, filled a note in on the others, and imported that with `--replace`. In that commit she copied the season's rows by a query. The office's addition gave a tangle.

**Cause.** An import that shrinks a table and changes every row that is left is taken to have emptied it (`mayHaveEmptied` in `vacated/book.go`).

**Fix, in part.** A row that keeps all its values, and only has empty cells filled in, counts as left.

**What remains.** The tangle still comes if the file overwrites a value in every row that is left. Committing the import first avoids it.
I did not drop the guess for exports: somebody may delete all lines of one and type other rows under the old keys. A colleague's edit would then land on the wrong row, as in [M61](M61-typed-row-beside-a-refill.md).

**Test.** `merges/addition-is-tangled-by-an-edited-export-and-a-new-season`.

**Cost.** An import that shrinks a table decodes its changed rows once more. That was not measured.
