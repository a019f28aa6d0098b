# Cav32: a list became a fraction, and a row became the header

**Found by** a reading of the manual's caveats, and shown by the tester of import and export, a model. A later `"1,2"` in a guessed `INTEGER` became 1.2. A header that named only the first column was passed over as a title.

**Cause.** The first has that of [F3](F3-values-changed-to-fit.md). In a file of nothing but words, a title and such a header look the same.

**Fix.** The list is kept as text, by [the rule for guessed types](../guessed-types.md). `checkGaps` asks for `--header-line` if such a file has a title just above its header.

**Test.** `list-of-codes-becomes-a-fraction.sh` and `header-with-gaps-is-taken-for-a-title.sh`.

**Cost.** A new table of words under a title, with no empty line between, takes that flag.
