# Cav28: the same file twice doubled rows without a key

**Found by** a reading of the manual's caveats, and shown by the tester of import and export, a model. Nothing asked.

**Cause.** Only an export was recognised when it came again.

**Fix.** `askAddedAgain` compares the file's first rows with the sample that each import's record names, and asks if most agree. A digest of the file was rejected: the history must have nothing of values that were dropped before the commit, and a digest misses a file that has grown.

**Test.** `same-file-twice-doubles-rows-without-a-key.sh` and `TestAFileWithoutKeysIsKnownAfterACorrectionAndWhenItHasGrown`.

**Cost.** Two short files that agree by chance take `--same-as none`. Such an import looks up some rows of every earlier one.
