# S35: 45% typed in a workbook came in as 0.45 beside 30 and 40

**Found by** the second tester of clients and connectors, a model.

**Cause.** The reader of workbooks didn't know the formats of per cents.

**Fix.** It marks such cells. A column that also has a plain number above 1 is refused, unless `--verbatim` is given.

**Test.** `sheets/percent-typed-in-workbook-is-a-hundredth`.

**Cost.** A sheet with per cents is read once more, which was not timed. A column of per cents alone is still taken as fractions.
