# Old spreadsheets: which version did this file begin as?

These guesses were later replaced by [labels](labels.md).

## The problem
A sheet comes back days after it was exported. Laid over the table, it would silently undo everything since. A three-way merge avoids that,
but only with the right base. Too new a base undoes work. Too old a base raises needless conflicts, and makes a `COUNTER` count twice.

## Finding the base
| option | verdict |
| --- | --- |
| a comment line or an extra column in CSV | R and every script would have to know of it. Not built |
| the file's path alone | fails silently when a stale copy is saved over a newer export, or a colleague's newer one over an old |
| a hash of the file | only finds files that nobody edited |
| a label inside the file | exact, and works on any laptop, but only xlsx and Parquet have room. Used there |
| scoring the rows against each export | the first release. It overwrote whenever it had no guess: a mailed CSV that changed 10 to 11 wiped out a colleague's 7 |
| refusing whenever the base is unknown | safe, and asks about every list of corrections |
| **refusing where the result depends on the base** | chosen |

## When does it depend?
Versions are too many to try, and form a graph. But two versions differ by some commits, and commits keep old values. So `origin.Check` walks the
table's edits once, and asks three things of each step between the presumed base and another version:

- Is anything **at stake**? The file edits a cell that the step changed, or has a `COUNTER` that it changed.
- Is there a **sign** of the far side? The file has the value from there.
- Is there a **witness** against it? The file has, untouched, what only the near side has. A version that lacks a commit lacks its descendants,
  so one witness speaks for all its ancestors.

A sign always asks. My first plan let a witness outweigh it, until I saw that two people's `+1` makes a false witness, after which fifty stale cells
would be taken as edits. The price is a question when someone puts a cell back on purpose. Without a sign, a stake asks only if the far version may
have left the database: there is a remote, or it was exported. Witnesses count only at an export's own path. For a mailed file they don't, since a file
that was imported elsewhere has, as its own edits, exactly what the latest commit wrote.

One presumption is left on purpose. In a database with no remote, an export that came back and was then exported over is taken to be gone. Without it,
someone who tallies the same single cell each day is asked each day.

Three things no rule can see: a colleague's file that is byte for byte a plausible edit of the export that it was saved over, with its witnesses; a file
exported from commits that this laptop hasn't got; and a key corrected in a file that has only that row.

## Counting once
The first release looked for a file's earlier edits in the commit that followed its import. That worked on one laptop only, and is now used only for
imports made in format 1. A commit now records the file's edits as two small trees, so `restore`, `revert` and other laptops all know.

The edits' ID first left out the table, which no test noticed until one file could edit two. Equal edits to two tables were then one act, and one of them was made again.

The same tally under another name may be the same file or a second person's count, so it asks. The path settles it only if the file also repeats
some earlier edit and drops none: every mailed `counts.xlsx` lands at the same path.

A model test plays people who export, copy, tally, save over each other's files, commit, restore, and answer truthfully. Every tally differs, and the table
has three cells, so there are few witnesses. Stories that ended in a wrong count:

| after | wrong |
| --- | --- |
| the rule as first written | 19 of 30 |
| treating an imported file, edited further, as a version of its own. What it brought is in the next export too, so it is no witness of that | 22 of 600 |
| asking for the base before asking about repeats, and matching earlier edits cell by cell | 37 of 1,500 |
| asking when a later export has all that the file repeats | 2 of 1,500 |
| taking a file's earlier imports in order, and letting the file's rows rule that export out | none of 6,000 |

My wrong guess throughout was that a base which makes no difference to this import doesn't matter. It is recorded, and decides the next one.
Some of the first failures were the model's: it no longer discards work that has been exported, or keeps a sheet that was exported over in a database with
no remote, since those are the two cases that no row can show. `go test ./internal/files -model-seeds 6000` plays more than the 30 stories of a plain run.

## An edited row stays one row
A corrected key reads as one row removed and one added, and `--update` kept both: 13 plants became 26. Pairing them by likeness would delete a row whenever
a cut file has a new row with the same count. So `--update` asks if a copy both lacks rows and has new keys. Where the old row goes, the pair is recorded as a move.

A row without a key keeps its hidden one if it differs from a removed row in one cell, or in fewer than half. Any other pair is only a move, which clashes
with someone else's change. I believed that it did so before it did: the merge took every move of a hidden key for a rebuild's, and 100 rails that a colleague had
counted became coots. A second model test found that. It plays one person who edits and imports one file all day, with keys, made-up keys and none:

| after | of the days, wrong or in needless conflict |
| --- | --- |
| the rules above | 24 of 600. Most had a save that removed or renamed the only row edited before, and was taken for another file |
| counting such a row as changed | 4 of 900, all counts that followed a row without a key to another species |
| clashing on a guessed move; a row with another text keeps its key only in its own place, and if no other removed row is as like it | none of 4,500 |

The test does not put a new row in the place of a last row that it has just removed, or count its refusals for totals (7 of 4,500 days, by chance). No file can tell
the first from a correction. A key that is corrected past recognition, in a file that lacks a column, is refused: the row's other cells would go with it.

Seconds for a million rows without a key, on a quiet 32-core machine, median of three:

| | new table | added to a million | replaced, unchanged | 1,000 edited | a column rewritten | the first column, with `--base now` |
| --- | --- | --- | --- | --- | --- | --- |
| the first release | 0.37 | 0.33 | 1.11 | 1.29 | 3.06 | 1.27 |
| now | 0.41 | 0.44 | 1.20 | 1.40 | 2.13 | 2.26 |

Rows that differ in one cell are paired by their places as they stream by. Added rows are built into a second tree, which is what makes them count once. The last
case used to pair nothing.

A row without a key whose text changed in one cell was at first taken for an edit if it stood in the old row's place. But `ibis,1,dry` removed from the end of a sheet and `heron,1,dry` added
there is the very same file, and a colleague's 100 ibis became herons. So any changed text now makes a move, to a hidden key that sorts where the old one did. That costs a clash where one person
corrects a note and another counts, as format 1 had.

## A program edits cells by itself
Refusing such a file would strand its real edits, so the cells keep their old values, with a note. A deliberate change of exactly that shape needs `--verbatim`.
The first rules were written from memory and knew five cases. These come from passing 42 awkward texts and every type through LibreOffice 7.4, base R, readr,
jsonlite and pandas, which `.ci/round-trips` repeats. Some surprises: readr reads `101,102` as 101102, `1d2` as 100 and `5L` as 5; pandas empties `null`, and
writes `=1+1` to a workbook as a formula; jsonlite keeps four or five digits. Excel was not at hand, and its dates (`4-Mar`) are from memory.

The relation must have a direction, or `7` to `007`, the commonest repair, would be no edit. A script that writes JSON against a revision is taken at its word,
since trimming spaces and emptying `N/A` are what such scripts are for.

## What an export may overwrite
Keeping only edited exports missed aborted imports, added sheets, and names in another case. Each was a way of wrongly knowing that a file was safe, so the test
is now the other way round: a file is kept unless it is known to be an untouched export, or plain text that was imported whole and is still in effect.
A saved workbook may hold formulas and comments, and is always kept.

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
