# J7: QGIS, GDAL and R rounded times for everybody

**Found by** the tester of linked files, a model. A time that was rounded up to the millisecond, or cut to the second, was committed as an edit.

**Cause.** `isRounded` knew only a cut to three decimals.

**Fix.** It uses the same test as an import, in `respell`. Such a cell is a conflict row, or keeps its digits if its spelling changed too.

**Test.** `gdal-rounds-a-time-for-everybody.sh` and `r-drops-a-times-fraction-for-everybody.sh`.

**Cost.** Dropping a time's fraction on purpose takes an answer.
