# S50: a German `5,00 %` overwrote the text `5%`

**Found by** the tester of the fixes to files and SQL, a model.

The import counted the untouched cell as an edit.

**Cause.** A percentage was known only with a point, and with no space before its sign.

**Fix.** Either mark and one space are known. So are `1/3` that a Japanese spreadsheet saves as `1月3日`, and a text `1/2/2026` that comes back as a date in a workbook.

**Test.** `sheets/german-percent-is-an-edit`, `TestTexts` and `TestADateInAWorkbookHasNoOrderOfItsOwn`.

**Cost.** Not measured.
