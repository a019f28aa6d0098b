# Files that read two ways: refuse, unless the file itself shows which

## The problem
Small files made by hand showed imports that succeeded with wrong rows. Two ditto marks made one row of two. `52.123` became 52123 because another column had `1,5`.
`Grand Total` doubled a sum. A species list lost its first lines as titles. Each was a guess that no evidence backed. Refusing all that is ambiguous in theory would
refuse most files, so each rule below asks what evidence a file has.

## Quotes
A quoted field of several lines is suspect if its first line ends where a row would, and its last begins as one. That alone also catches an address in a file of two
columns, so it is cleared if every separator in it has a space after it, or if a word stands where the rows begin with a number. I first cleared a field with a doubled quote
too, but one `""` among the swallowed rows would then hide them. A seeded test of 600 files, from writers that quote and writers that don't, demands all rows or an error.

A TSV with a bare header is looked through first. A quote that no quoting writer leaves makes all its quotes text. If another field needs its quotes, as `"007"` does, the file may be an
export edited by hand, and is refused. A TSV whose only quotes enclose whole fields is read the standard way: nothing in it tells GBIF's `"Old mill"` from a typist's.

## Decimal marks
Evidence that commas mark fractions no longer makes points in a column thousands, unless that column shows it (`1.234,5`) or holds whole numbers. Neither `--decimal point`
nor `comma` could read the file with pasted coordinates, hence `either`.

## Totals
A row is the sum of the others just when it holds half of the column's sum. So the load keeps each column's sum, largest number and last number, for 2.5% of its CPU time, and
reads the file again only if one of them is half, or a row is called a total. A name allows 1% for rounding, and subtotals. Without one, the row must add up in half of its numbers,
from three terms if it is last and five if it is not.

Small counts do add up by chance. Of 400 random runs of rows from the published survey files, none of them totals, so many were refused:

| rows | 3 | 4 | 6 | 10 | 30 |
| --- | --- | --- | --- | --- | --- |
| all columns, nine files | 0 | 0 | 0 | 0 | 0 |
| only species and count, from the ant baits | 0 | 10 | 7 | 5 | 0 |

That costs a `--verbatim`, where the other error doubles every count. Two rows and their sum under an unknown name are still read as three rows: 1, 2, 3 is too common.

Subtotals slipped past all that unless their first cell named them. Sums by group need the rows in order, which the parallel load doesn't have, so the first 20,000 cells are read
again. Rows that share a label, or a blank, in some column are subtotals if every one adds up the rows between it and the next, and two do so from several terms.

## Headers
`Site:,ford` above a table of two columns is as wide as a header. Such lines are passed over if words above numbers follow, and otherwise the import asks.
Rows above a header are passed over only if they can't be rows of the table. A new table's header may hold no number or date, but for rising years or 1, 2, 3. A file of nothing but words
and without a header can't be told from one that has one.

## SQLite
Looking for a journal beside the file missed it behind a link, refused harmless ones, and raced with writers. SQLite now opens the file itself, in one transaction. Of 25 imports in each mode,
beside a program that kept updating all 50,000 rows:

| journal mode | before | after |
| --- | --- | --- |
| `DELETE` | 14 right, 7 refused, 4 with rows from two states | 25 right |
| `WAL`, `PERSIST` | all refused | all right |

## Parquet
Of the 75 files in `data/` of apache/parquet-testing, 42 were read, and 71 are with parquet-go 0.34.1, FLOAT16, empty pages and nested columns as JSON. 68 agree with pyarrow cell by cell, pyarrow
fails on two, and a map without values differs in form. The other four have a wrong checksum, a malformed dictionary, a year past 9999, and a row of gigabytes. Seven of the eight files in `bad_data/` are
refused, and the eighth agrees with pyarrow. A wrong checksum on a dictionary page goes unnoticed by the library.

## Variants of real files
Eight samples of the published survey files (six CSV, one xlsx, one JSON Lines) were rewritten in 447 ways, and each imported as a new table and as an update. The differences are model-labelled.

| of 894 imports | before | after |
| --- | --- | --- |
| the same result | 588 | 593 |
| refused | 107 | 111 |
| a change made on purpose | 137 | 137 |
| different, and true to the file: spaces or case in a text, column order, a new column's type | 53 | 53 |
| misread | 9 | 0 |

The nine were a row of units that became a row (5), and NULL turned into an empty text by a writer that quotes every field (4).

A later run, with keys in doubt and rows of statistics refused too, rewrote eight samples in 485 ways. Each was imported as a new table, and into the sample's own typed table. The differences are model-labelled.

| of 485 imports | new table | typed table |
| --- | --- | --- |
| the same result | 330 | 323 |
| refused | 36 | 76 |
| a change made on purpose | 87 | 78 |
| different, and true to the file: spaces in a text, column order, a new column or its type | 32 | 8 |
| misread | 0 | 0 |

## Speed
Two million rows of CSV, median of 15 on four cores of a busy machine: 0.89 s and 1.93 CPU s before, 0.86 s and 2.06 after. Sending UTF-8 with a byte-order mark through the decoder, as other
encodings go, took its import from 0.39 to 0.63 s, for the copy. It is read where it lies.
