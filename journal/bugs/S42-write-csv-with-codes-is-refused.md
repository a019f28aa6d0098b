# S42: R's `write.csv` was refused if its texts were codes

**Found by** the tester of the fixes to files and SQL, a model.

A file with `"P1"` and a bare `NA` was refused as ambiguous.

**Cause.** The fix of S1 knew needless quotes only around letters.

**Fix.** Digits, hyphens and underscores may follow the first letter. A file of readr's, which quotes nothing, still needs `--null NA` if only its text columns have `NA`.

**Test.** `sheets/write-csv-with-codes-is-refused`.

**Cost.** Not measured.
