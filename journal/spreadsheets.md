# Old spreadsheets: which export did this file begin as?

## The problem
A sheet comes back days after it was exported. Laid over the table, it would silently undo everything since. A three-way merge avoids that,
but only with the right base. Too new a base undoes work. Too old a base raises needless conflicts, and makes a `COUNTER` count twice.

## Finding the base
| option | verdict |
| --- | --- |
| a comment line or an extra column in CSV | R and every script would have to know of it. Not built |
| the file's path alone | fails silently on "copy of counts (2).csv", and when a stale copy is saved over a newer export |
| a hash of the file | only finds files that nobody edited |
| a label inside the file | exact, and works on any laptop, but only xlsx and Parquet have room. Used there |
| evidence from the rows | used for the rest, and to check a path |

Only what has changed since an export can tell: a copy has those cells as they were, and a newer file has them as they are. So each
remembered export gives a list of clues from its diff with the present, and one pass over the file counts both kinds. The cost follows the
size of the diffs. Where the counts are mixed, the import is refused and lists the `--base` for each reading. The thresholds in `recognise.go`
are judgement, not fitted to data. They lean towards a conflict row or a refusal, and away from overwriting.

My first clues were whole rows. That failed the test in which two people edit different cells of one row in their own copies of an export:
the row matched neither version, the two candidates tied, and the import was refused. Clues are now single cells wherever rows have keys.

## Importing the same file again
People import, notice a slip, fix the sheet and import again.

1. Merging against the export again counts every tally twice.
2. Merging against what the file held last time is right only if that import is still in effect. After `restore` or `merge --abort`, it drops
   all the file's edits without a word.
3. So each earlier edit is looked for in the commit that followed the import, or in the working set if there is none yet, and counts only if
   it is there. The present table can't serve: once a colleague has added to a tally, no one can tell from its value whose additions it holds.

My first version of 3 kept only the last import, and a test caught it: import, import again unchanged, `restore`, import. The second
import had overwritten all knowledge of the first, so the third brought nothing. A record now keeps a step for each import on the same head.

A model test plays random tallies, colleagues' commits, imports, commits and restores. Over 600 seeds, 6,741 imports gave no wrong count, and 6
were refused with a request for `--base`. The tests run 20 of those seeds.

What can't be known is refused: the same tally under a new file name may be the first file renamed, or a second person's count.

## A spreadsheet edits cells by itself
Saving CSV turns `007` into `7`, and drops seconds and digits. Against the base those look like edits, and would merge cleanly. Refusing the
file would strand the real edits in it, so such cells keep their old values, and a note says how many and where. The price is that a
deliberate change of exactly that shape needs `--verbatim`. In a key there is no old row to keep, so it is an error. These rules come from
how spreadsheets are known to save, and are tested on files written to match; Excel was not at hand.

## Formulas in CSV
Quotes don't stop a spreadsheet from running `=cmd|...`. The usual guard, an apostrophe before anything that starts with `=`, `+`, `-` or `@`,
would mark `-5 to 10` for every R user, and break the round trip. Ours marks only text that could call something, and marks text that
already looks marked, so that import can always take exactly one apostrophe off. A foreign file with `'=x` in it loses that apostrophe,
unless `--verbatim` is given.

## Variants
Some 200 variants of a CSV, an xlsx and a JSON Lines sample were imported into a typed table, and some 340 of five samples into new tables.
They found one dangerous case: an empty JSON Lines file read as no rows, so `--replace` would have emptied the table. They also showed that
rows of units and totals had no way out, which `--skip` now gives, and that numbers kept as text went unmentioned. Two differences remain on
purpose. `""` is an empty text even in a file that quotes everything. A column that the table lacks is an error, since dropping it would
lose what someone wrote down.
