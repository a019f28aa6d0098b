# S30: a sheet without keys was added twice once its first rows were edited

**Found by** the second tester of clients and connectors, a model. Ten of 100 rows had got a result, and the table then had 201.

**Cause.** The file was compared with only the first 16 rows of the earlier import, and a row that the table had lost counted against it.

**Fix.** The first rows can only show a repeat. Otherwise up to 100,000 rows are compared if the file has the same name, and 256 if not. Deleted rows don't count, and under the same name a row whose empty cells were filled is a repeat.

**What that missed.** A sheet with a value overwritten in most rows, a logger's files that overlap a little, and an import on another laptop. Under the same name, a row that differs in one cell other than a date is now a repeat too. Sixteen equal rows are enough if they have a date or the name is the same. Other laptops read 256 rows of the commit, and not only its sample.

That still missed a sheet with two columns edited. Under the same name, a row is now a repeat whatever else differs, if it keeps its dates and a text that just one row of the file has. A date is known by its type or its column's name.

**Still open.** A sheet in which nearly every row is edited is added again if it has another name, or if two cells differ and no text labels its rows. It is then the same as a second observer's or next week's, which must go in unasked. `sheets/own-sheet-is-doubled-under-another-name` shows it, and is expected to fail.

**Test.** `TestASheetThatKeepsOnlyItsLabelsIsNotAddedAgain`, `sheets/own-sheet-is-doubled-after-two-columns-are-edited`, `TestASheetThatWasMuchEditedIsNotAddedAgain`, `sheets/own-sheet-is-doubled-after-its-first-rows-are-edited` and `sheets/own-sheet-is-doubled-after-its-first-rows-are-deleted`.

**Cost.** More rows of each earlier import are read, which was not measured. Next week's sheet asks for `--same-as none` if it has the same name, no date, and either the same labels or other values in just one column.
