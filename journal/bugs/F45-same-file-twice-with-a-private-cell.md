# F45: the same file twice doubled its rows

**Found by** the tester of the clients, a model. Nothing asked if a column was private, or if all the rows had been corrected since.

**Cause.** The sample was compared by its sealed cells, and only as it is now.

**Fix.** It is compared by `hashOfValues`, and also as its commit brought it. See [the rule](../what-a-download-says.md).

**Test.** `same-file-twice-doubles-rows-with-a-private-cell.sh` and `TestAFileIsKnownAfterAllItsRowsWereCorrected`.

**Cost.** An import without keys reads the start of each earlier import's commit. A laptop that is no reader is asked about two files that differ only in private cells.
