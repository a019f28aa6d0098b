# S70: a century that was typed into a text date was dropped

**Found by** the tester of clients and connectors, a model. The text `12/05/25` was corrected to `12/05/1925` in a CSV export, and the import kept the old one with only a note. So it did for the lone edits of `1,2` to `12` and of `10L` to `10`. 0.3.0 does the same.

**Cause.** Any century from 1900 on passed for a program's. The other two are what some programs write, and nothing asked whether one had.

**Fix.** A year before 1930 is an edit. For the other two, the import asks. At first it did so only if the file had no other respelled cell, which gave [S71](S71-code-gets-its-letter-back.md). `12/05/1935` for `12/05/35` is still kept with a note, since spreadsheets write just that.

**Tests.** `sheets/century-that-is-typed-in-is-dropped` and `TestALoneCodeThatBecomesANumberIsAskedAbout`.

**Cost.** One more question, for a file in which a program has respelled such a cell.
