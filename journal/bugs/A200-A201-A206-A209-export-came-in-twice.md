# A200, A201, A206 and A209: an export came in twice

The tester of field stories, a model, found them.

**How they showed.** Ann imported her export again, and its new rows were there twice. Before that, a revert of her import had been rejected (A200), she had withdrawn one held row (A201), a revert's answer had kept a row (A206), or a rejection had been overruled (A209). With typed keys, the import undid newer work.

**The cause.** A mark or a rejection made a whole import count as undone, whatever became of its rows.

**The fix.** For new rows without a key the table has the last word: one that it still has, by key and ID, stays in the file's base (`files/saves_undone.go`). That can't tell a row that a revert took from one that a colleague deleted later, so two kinds of mark are now exact (`repo/imports_undone.go`). Downloads use those too.

- Taking back a commit of held rows marks that commit, and only its rows count as withdrawn. Marks could already name commits, so the format is the same.
- A mark doesn't count in a table where a curator has turned down every row that its commit changed.

**Not built.** Trusting the table for cells and typed keys too: a second import of the same edits would make the first look half alive. Counting a rejected commit as standing if another merge reaches it: that is also so where the rejection won the review.

**What is left.** If a revert still waits, took effect only in part, or a rejection was overruled, the file still makes again an edit that somebody has undone since, as after any revert. This was read from the code.

**Tests.** `export-comes-in-*`, `export-undoes-newer-work-after-withdrawn-row`, `export-revives-a-row-after-rejected-revert`, `row-kept-in-revert-comes-in-twice`, `withdrawn-rows-come-in-with-their-export` and `download-after-withdrawn-row`.

**The cost.** The rows of each undone import of the same export are looked up. That was not timed. If the table has got another key since such an import added rows, the import asks.
