# S39: a cleared and refilled export overwrote the day before's rows

**Found by** a tester, a model, as a lead.

**Cause.** One equal row made the file a later save for certain, as long as each other row shared any cell with one of its rows.

**Fix.** The import asks if more of those rows differ than are equal, or if one has little left of what it was.

**Test.** `TestARefilledExportIsNoLaterSave`.

**Cost.** One more question for a sheet in which most new rows were corrected. Not timed.
