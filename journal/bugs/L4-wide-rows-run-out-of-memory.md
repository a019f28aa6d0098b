# L4: `sql` ran out of memory on large cells

**Found by** the first pass of testing, a model. 1,000 rows of 3 MB each crashed it.

**Cause.** The printer kept 1,000 whole rows to measure the columns.

**Fix.** It stops measuring after 4 MB of text.

**Test.** `laptop/wide-rows-as-a-table-crash`.

**Cost.** Later rows of such a result may be out of line.
