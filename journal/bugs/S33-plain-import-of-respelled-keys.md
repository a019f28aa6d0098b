# S33: a plain import doubled an export whose keys had lost their zeros

**Found by** the second tester of clients and connectors, a model. The plots `001` to `003` were there again as `1` to `3`.

**Cause.** A plain import relied on finding an export's keys taken.

**Fix.** If the file's path or label is an export's, its keys are compared with respellings of the table's first thousand. A match is refused. A renamed CSV file is not checked.

**Test.** `sheets/plain-import-doubles-rows-with-respelled-keys`.

**Cost.** Such a file's rows are read once more, which was not measured.
