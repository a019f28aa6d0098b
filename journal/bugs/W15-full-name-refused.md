# W15: a parent's full name was refused

**Found by** a tester of the page, a model. The message said that no row was called that.

**Cause.** Once a table had a unique text or a column called a name, the title that the grid shows no longer counted as a name.

**Fix.** A whole title of two cells counts, as does the whole of a column such as `scientificname`. A title of one cell still doesn't, since it may only describe the row. This was tested on a table of the same shape, and not on the Portal tables themselves.

**Test.** In `internal/ui/e2e/doubtful.test.js`, "a parent is found by its full title".

**Cost.** None was measured.
