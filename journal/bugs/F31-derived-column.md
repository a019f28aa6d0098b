# F31: a derived column stopped a nightly import

**Found by** the tester of the fixes to imports, a model. A script that imported, filled a column of its own and committed was asked from the second night on.

**Cause.** The fix of F15 compared the whole table with what the import had left.

**Fix.** The import's record has a checksum for each column of what it changed, and only the file's columns are compared. Reading the rows that it left was rejected, since upkeep may drop them. A record of 0.5.0 has no checksums, so it raises no doubt if another column was filled.

**Test.** `derived-column-stops-a-nightly-import.sh`, beside `plain-file-undoes-a-correction-made-before-the-commit.sh`.

**Cost.** An import of a plain file reads the uncommitted rows once more. In one run on a busy machine, a million rows of five columns took 1.4 s, and 1.1 s with 0.5.0.
