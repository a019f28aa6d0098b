# J16: a user's table hid a new view of its name

**Found by** the tester of linked files, a model. The file was called up to date, and the name gave a script's old figures.

**Cause.** The failure to make the view was ignored, and the check then read the table.

**Fix.** The refresh stops and names the table. Each refresh also checks that the views are there, and puts back one that was dropped.

**Test.** `own-table-hides-a-new-view`, and `TestAViewIsPutBackOrSaidToBeHidden`.

**Cost.** The file stays behind until the table is renamed.
