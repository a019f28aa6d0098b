# A column that a program has rewritten

## The problem

Scripts that were rebuilt from public reports showed 0.6.0 taking a program's work for edits, with no question. R shifted every time by three hours. A workbook that counts from 1904 moved every date by 1,462 days. A column that was sorted alone gave each count to another row. A shapefile cut a note at 254 bytes, a failed look-up wrote `#N/A` over names, and a copy that ended in the middle of 137 stored 13. The expected results are model-labelled.

Each earlier fix had taught `respell` one more habit, and no such list is complete.

## The rule

If most of a column's filled cells differ, and more than three do, the import shows five and asks (`files/rewritten.go`). It knows no cause. [An earlier trial](export-forms.md) had turned this down, since it asked in 326 of 600 seeded edits. But half of those runs measure a whole column again, which is the very case that no file can tell from a program. Such a run now needs one flag, and the others are still asked about in under 1% of 300 runs.

| choice | why |
| --- | --- |
| Cells that were empty don't count. | Filling a column in is ordinary, and overwrites nothing. |
| Cells that are kept as respelled count as unchanged. | Otherwise a few edits in a file from R, which rounds every real to 15 digits, would ask. |
| A labelled file is judged by its own rows, and any other by the table's. | A list of five corrections differs in all its cells. |
| A file without labels counts only if its base is known, or this laptop has exported the table. | Having a remote was the old sign of a possible export. It would have stopped every nightly list of readings. |
| A linked file is not asked about, and an export of all is. | Scripts rewrite a linked file's columns on purpose, and a sync has nobody to ask. |

The filled cells are counted only if over three differ, and the count stops at twice that number.

## Values that have moved

That rule let three things through. A column that is mostly zeros, or has two values, is sorted alone with at most half of its cells changed. A cell that is deleted with "shift up" moves only those below it. And a key that was sorted alone changed no *other* cell of a row, so its rows were never compared, and all 40 of a test took each other's keys.

So keys now count, and the import also asks if more than three lost values, and three in four, turn up in other edited cells (`files/rewritten_moves.go`). That alone would stop a few corrections of a `BOOLEAN`, which always trade values. So the edited cells must also outnumber half of those that held the same values, apart from the commonest.

## Damage to a few cells

- **A text that is cut short.** To ask about every prefix would stop `dry pool` from becoming `dry`. So it asks if 32 bytes are left, or the cut is at a line break or in a word. The first version then had a hole: `--respelled keep` kept `Perca fluv`, and took `Brown moth` from the same limit of ten as an edit. So any prefix is asked about beside a cut text, as are two in one column, unless a longer text has survived.
- **A spreadsheet's error** is read as a workbook's is, in every format and language. A form server's rows are exempt, since a person typed those.
- **A last line** without its line end is in doubt only where there should have been one. Each download now records whether it had one. A copy that ends exactly at a line's end can't be told from one whose last rows were deleted.
- **A geometry** must be in the system of its column's first one, and degrees must be in range.

## Lost digits

Cav27 and F90 were guesses about who had rounded a real, by whether other cells had kept their digits. The guesses are gone, and any such cell asks. In `.ci/round-trips`, only JSON from pandas and jsonlite newly asks. Excel's CSV will too, which was not tried.

M229 was a guess at what a number's format shows. A format with text of its own is now refused for a `TEXT`, and needs `--type` in a new table, unless it is money. Zeros before the digits are still read as they are shown ([T151](bugs/T151-literal-zero-in-a-format.md)).

## What was deleted, and what could not be

`shortened.go` is gone, with the roundings of pandas and jsonlite and the list of formula errors. Rounding is now one more mechanical change in `reshaped.go`.

The rest of `reshaped.go` and `respell` stays, since that damage seldom reaches most of a column. A German spreadsheet misreads only numbers with three decimals, and only 12 days of a month can be taken for months. With the judging by forms switched off, four of the scripts that export gave wrong values again.

## Files without labels

There a rewritten key makes every row a new one, and so does any rewritten column of a table without a key. The first rule paired rows that differ in one column, and so missed two columns, and all keys. Now the import asks whenever such a file replaces more rows than it keeps (`files/rewritten_unlabelled.go`).

An update deletes nothing, and a list of new rows must go through. So it asks only if it adds over half as many rows as the table has, and most differ from lacked rows in their keys alone. Equal rows count as one, or a second night's list of zeros and ones would ask.

That missed a part of the table, and a second rewritten column. A finer test of the cells would miss the next case, so the import uses a fact: if the file names its export, or lies where one was written, the exported rows that it lacks count as replaced, whatever its cells are. `--base REV` doesn't count, since scripts give it with lists of new rows.

## What is left

Without labels, and under another name than the export's, an update still adds rows whose keys were rewritten if they are under half of the table, or another column was rewritten too, or their other cells have under four distinct values. Such a file has the same bytes and the same place as a list of new rows, so no rule can treat the two differently. The manual states it as a limit.
