# N24: `--null -999` missed a column of reals

**Found by** the tester of clients and connectors, a model. The mean of 12, -999 and 14 was -324.

**Cause.** The mark was compared with the text `-999.0`.

**Fix.** Zeros after the point don't count in a number.

**What the first fix missed.** The tester of these fixes, a model, wrote `-999.000` and `-999,0`. A number is now also compared with the mark after it has been read.

**Test.** `sheets/null-mark-misses-other-spellings`, `clients/null-mark-misses-real-column`.

**Cost.** Not measured.
