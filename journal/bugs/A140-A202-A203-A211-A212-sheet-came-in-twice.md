# A140, A202, A203, A211 and A212: a sheet came in twice

The tester of field stories, a model, found the last four. A140 was a known issue.

**How they showed.** A sheet without keys was imported again unasked: after half of its first 16 rows had gone (A202), without one early line (A203), after a question about its base (A211), after the table got a key (A212), or while one row of its revert waited (A140).

**The cause.** One look-up did two jobs. The sampled rows that the table still had, under their old keys, said both whether this was the same sheet and whether its rows were still there. Any `--base` skipped the question, and so did a mark that the import was undone.

**The fix.** The sheet is recognised by the sample as its commit has it. The import then asks if the table has any row that the file would repeat, and shows those. Under another key they are found by their values. A file may have one line more or less in the sample, if four different rows agree. Only an export, a download and JSON lines with a base are spared.

**A wrong guess.** Allowing a lost line was not enough for a short sheet, since a file shorter than the sample was never compared. The seeded test showed that.

**What is left.** A sheet's rows that are pasted into an export are not recognised.

**Tests.** `sheet-comes-in-twice-*`, `answer-about-base-lets-sheet-in-twice`, and `files/again_test.go`. The script of A140 needed the import to pass unasked. It now takes out the one row that the question names, and wants the same result.

**The cost.** All the rows of a recognised import are read. That was not timed. A sheet whose rows were all but one deleted now asks.
