# S16: `sql --format csv` printed a row of NULLs as an empty line

**Found by** the first pass of testing, a model. An import then passed over that row.

**Cause.** The printer lacked the export's rule.

**Fix.** It prints `\N` there, as an export does.

**Test.** `sheets/sql-csv-loses-row-of-nulls`.

**Cost.** None.
