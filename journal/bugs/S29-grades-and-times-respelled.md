# S29: respelled grades and times counted as edits

**Found by** the second tester of clients and connectors, a model. LibreOffice saved `3-` as `-3`.

**Cause.** `internal/files/respell` knew no trailing minus, bare hour, lap time, rounded per cent, complex number or month outside English.

**Fix.** It knows those now. The months are those of six more languages, in the form of a day and a month. No Excel was at hand to check them against.

**Test.** `sheets/spreadsheet-respells-grades-and-times` and `TestTexts`.

**Cost.** Somebody who makes just such a change by hand needs `--verbatim`, as the note says. Not timed.
