# S62: ring numbers that had lost their spaces were taken for respellings

**Found by** the tester of the fixes of the page, files and SQL, a model. It came with the fix of S59, and was never released.

**Cause.** A plain space counted as a mark of thousands, and `1,5` as a respelling of `1.5` in any file.

**Fix.** Only a space that doesn't break is such a mark, and `1.5` becomes `1,5` only between semicolons. `12,0` to `12` and `1.234.567` to `1234567` are still respellings, since a German spreadsheet makes them unasked.

**Test.** `sheets/tidied-ring-numbers-are-no-edits`.

**Cost.** `4 000` with a plain space, which a French spreadsheet saves as `4000`, counts as an edit.
