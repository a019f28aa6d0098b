# S59: a German spreadsheet still overwrote `1.000,5`, in a file with commas

**Found by** the third tester of clients and connectors, a model. The fix of S55 had left it.

**Cause.** We took semicolons for the sign of such a program. LibreOffice keeps the separator that the file came with.

**Fix.** The separator is no longer asked about.

**Test.** `sheets/german-spreadsheet-respells-texts-between-commas`.

**Cost.** To change the text `3.000` to `3000` through an export takes `--verbatim`, as `007` to `7` does.
