# N24: `--null -999` missed a column of reals

**Found by** the tester of clients and connectors, a model. The mean of 12, -999 and 14 was -324.

**Cause.** The mark was compared with the text `-999.0`.

**Fix.** Zeros after the point don't count in a number, in any format.

**Test.** `clients/null-mark-misses-real-column`.

**Cost.** Not measured.
