# Cav27: a real that was rounded by hand was no edit

For single cells it is the same bug as [I4](I4-typed-whole-minute.md), which has the account. That fix left whole columns, where no other cell shows what happened.

## Seconds that are all zeroed: mended where the file shows it

**Cause.** `10:30` and `10:30:00` were read as one value before they were judged.

**Fix.** A program that drops the seconds writes none. So the reader marks a timestamp that is written with `00` for them, and the import asks if the export had others.

**Test.** `column-with-its-seconds-zeroed-is-no-edit.sh`.

**Cost.** A file that lost its seconds in Excel, and then passed through a program that writes them, needs `--respelled keep`.

## A column that is rounded to nine digits

`column-rounded-to-nine-digits-is-no-edit.sh` shows it. A spreadsheet saves 1/3 as 0.333333333, which is also what a person's rounding gives. Likewise, times that are zeroed in a spreadsheet and saved without seconds have the bytes of untouched ones. No rule that reads the file can take the one and pass over the other.

| option | why not |
| --- | --- |
| Ask about every such column. | Every export with computed reals that only passed through Excel would be refused. |
| Ask unless the line ends or the quotes show a spreadsheet. | That is a guess. People round in spreadsheets too, and other programs rewrite line ends. |

Neither was built at first, because of [the trials of wider questions](../export-forms.md). The first is [now the rule](../rewritten-columns.md#lost-digits), and has replaced the mark for zeroed seconds too.
