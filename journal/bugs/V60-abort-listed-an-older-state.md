# V60: Abort did not list what had just been typed

**Found by** the developer of the page, a model, who ran the browser tests with the page's calls delayed at random. "Abort lists what the curator has typed meanwhile" failed.

**How it showed.** A curator edits a cell during a merge, goes to Review and presses Abort before the next status has come. The dialog lists no such edit, and confirming it drops the edit.

**Cause.** There were two. The dialog made its list from the last status, while the version that it confirmed came from the newer list of clashes. And it read its rows under the signal of that list, so the status, once it came, cancelled the reading.

**Fix.** The dialog asks for the status before it opens, and reads its rows for as long as the view lasts.

**A wrong guess.** The first fix only asked for the status. The dialog then named the table and showed none of its rows.

**Test.** "Abort lists what was typed, though the status that tells of it is late" in `internal/ui/e2e/desk.test.js` holds the status back. It fails without either half of the fix.

**Cost.** One more call before the dialog opens.
