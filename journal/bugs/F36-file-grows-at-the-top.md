# F36: a file that grew at its top doubled its rows

**Found by** the tester of the fixes to imports, a model. A list without keys, with its newest row first, came in again whole.

**Cause.** The fix of Cav28 compared only rows in the same places. It also asked about two different files of one equal row.

**Fix.** The sampled rows may all have moved down equally far. A sample of one row raises no question if this laptop knows that it came from another file.

**Test.** `file-that-grows-at-the-top-doubles-its-rows.sh`, `file-of-one-row-grows-at-the-top.sh`, `TestAFileThatGrowsAtItsTopIsKnown` and `TestAListOfCodesIsNoNumber`.

**Cost.** A later import without keys hashes and sorts all its new rows, in 16 bytes each. A file that ends with the only row of an earlier one is asked about.
