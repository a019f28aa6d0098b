# N5: the R example wrote wrong values

**Found by** the tester of clients and connectors, a model. A local time was stored as UTC, and one untouched real in 20,000 lost its last digit.

**Cause.** jsonlite writes a time as the local clock shows it. R's `as.numeric`, which chose between 15 and 17 digits, doesn't round rightly.

**Fix.** Times go in UTC, to the microsecond. jsonlite's reader makes that choice. Always writing 17 digits would put `0.10000000000000001` into a text column.

**Test.** `clients/r-example-shifts-local-times` and `clients/r-example-edits-untouched-reals`.

**Cost.** Not measured.
