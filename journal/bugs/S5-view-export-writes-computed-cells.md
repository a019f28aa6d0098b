# S5: an exported view wrote its computed cells into the table

**Found by** the first pass of testing, a model. Rounded depths overwrote the real ones, though only a note was edited.

**Cause.** The record of a view's export was of the whole database, so any table could be taken for its base.

**Fix.** The record and the label say that the file has a view's or a query's rows. An import that would change or delete rows asks first. A renamed CSV file is known by its headings, on the laptop that exported it. On another laptop it is a file of unknown origin.

**Test.** `sheets/view-export-writes-back-computed-cells`.

**Cost.** One more question, also for a view that computes nothing.
