# S11: views in `export --all` had other rows, or could not be read

**Found by** the first pass of testing, a model. One compared a time with its ISO spelling, and another called `decimal_sum`.

**Cause.** The export only tried whether a view could be read, on a connection that has this SQLite's extensions.

**Fix.** A view that names an extension is replaced by its rows. One over a table with dates, times or UUIDs is run in the file and in the database, and replaced if the rows differ. One that agrees today stays a view, and may still disagree after the file is edited.

**Test.** `sheets/exported-view-has-other-rows` and `sheets/exported-view-with-decimal-sum-unreadable`.

**Cost.** Each such view is run twice in an export, which was not measured.
