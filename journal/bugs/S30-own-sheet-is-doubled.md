# S30: a sheet without keys was added twice once its first rows were edited

**Found by** the second tester of clients and connectors, a model. Ten of 100 rows had got a result, and the table then had 201.

**Cause.** The file was compared with only the first 16 rows of the earlier import, and a row that the table had lost counted against it.

**Fix.** The first rows can only show a repeat. Otherwise up to 100,000 rows are compared if the file has the same name, and 256 if not. Deleted rows don't count, and under the same name a row whose empty cells were filled is a repeat.

**Still open.** A sheet in which more than half of the rows had a value overwritten is taken for a new one, as next week's sheet of that name would be. This was mended only for the laptop that first imported the sheet.

**Test.** `sheets/own-sheet-is-doubled-after-its-first-rows-are-edited` and `sheets/own-sheet-is-doubled-after-its-first-rows-are-deleted`.

**Cost.** More rows of each earlier import are read, which was not measured.
