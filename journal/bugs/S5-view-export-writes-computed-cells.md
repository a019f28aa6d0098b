# S5: an exported view wrote its computed cells into the table

**Found by** the first pass of testing, a model. Rounded depths overwrote the real ones, though only a note was edited.

**Cause.** The record of a view's export was of the whole database, so any table could be taken for its base.

**Fix.** The record and the label say that the file has a view's or a query's rows. An import that would change or delete rows asks first. A renamed CSV file is known by its headings, on the laptop that exported it.

**What the first fix missed.** The tester of these fixes, a model, deleted a column from the file, and mailed it to another laptop. `internal/files/computed.go` now runs the views, and asks if one shows a cell just as the file would change it. A query can't be run again, so part of its headings will do if the file changes most of its rows.

**On another laptop.** A query's CSV file has no label there, and no record. `internal/files/converted.go` asks if such a file repeats some of the table's cells, and has a column whose numbers all lie on one straight line with the table's. It also asks if most texts of a column have another case, the same prefix or suffix, or are cut at the same place. That question at first hid the one about an older copy, whose texts somebody had since put in capitals, so the two are now asked as one.

**Still open.** Any other computed column goes in, such as one that `CASE` recodes. That file is byte for byte a list of typed corrections, so no exact fix is possible. Asking about every file that overwrites a whole column would stop ordinary updates. A mark in the file would have to be a heading or a line, since a spreadsheet keeps nothing else, and either breaks the programs that read it. `sheets/mailed-query-export-writes-back-recoded-text` shows it.

**Test.** `sheets/mailed-query-export-writes-back-computed-text`, `TestAFileWithRewrittenTextsIsAskedAbout`, `sheets/mailed-query-export-writes-back-computed-cells`, `TestAFileWithAConvertedColumnIsAskedAbout`, `sheets/trimmed-view-export-writes-back-computed-cells`, `sheets/mailed-view-export-writes-back-computed-cells`, `sheets/view-export-writes-back-computed-cells`.

**Cost.** One more question, also for a view that computes nothing, and for a mailed file that converts a unit or rewrites its texts on purpose. An import without a base that changes rows runs each view that has the file's columns, which was not measured.
