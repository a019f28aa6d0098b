# S6: a respelled date was taken for an edit where it was needed to find the row

**Found by** the first pass of testing, a model. The key `1-4` became `4-Jan`, readings lost their seconds, and 1955 became 2055.

**Cause.** Rows are found by a blurred form of their cells, and no date or time had one. A `DATE` was allowed no respelling.

**Fix.** Dates and times blur to what a spreadsheet keeps of them, and every candidate is then checked cell by cell. Two rows that can no longer be told apart are refused. A date that was written with a short year keeps the century that it was exported with.

**What the first fix missed.** The tester of these fixes, a model, saw LibreOffice pad `10:00:00.5` to `10:00:00.500`. More zeros at the end of a fraction are now no edit, and the blurred form has no fraction.

**Test.** `sheets/spreadsheet-pads-fraction-of-text-time`, `sheets/spreadsheet-*`, `sheets/short-year-moves-untouched-date`, `TestRespelledDatesFindTheirRows` and `TestRowsThatARespellingMakesAlikeAreRefused`.

**Cost.** Not measured.
