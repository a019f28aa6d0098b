# I4: a typed whole minute was no edit

**Found by** the project's own list of known issues, and repeated as Cav27 by the tester of import and export, a model. An edit from `10:30:45` to `10:30:00` was left out with a note, and so was a small real that had been rounded.

**Cause.** Each cell was judged alone, and a spreadsheet could have done that.

**Fix.** The import asks if another cell of the column has kept as many digits. That missed a column's only long value, so it also asks if no other cell of the file was cut short. Asking that of JSON too was tried, and stopped an ordinary round trip through pandas. So there a lone real that keeps nine digits is asked about only if it is its row's one change. Beside another edit of its row it has the very bytes of that round trip, and still gets only a note. That is F90, which `long-real-rounded-beside-an-edit-in-json-is-no-edit.sh` shows. It ended when [any lost digit came to ask](../rewritten-columns.md#lost-digits).

**Test.** `only-long-real-rounded-in-json-is-no-edit.sh`, `typed-whole-minute-is-no-edit.sh`, `only-long-value-that-is-rounded-is-no-edit.sh` and `small-real-that-is-rounded-by-hand-is-no-edit.sh`.

**Cost.** Such an edit takes `--verbatim`, and a file with shortened cells is read once more. If a spreadsheet has cut just one cell, that takes `--respelled keep`.
