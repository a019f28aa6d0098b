# V16: Discard refused every press

**Found by** a tester of the page, a model.

**How it showed.** Once the tables had changed under the open dialog, it could only be cancelled. Discarding a parent alone gave advice for the command line.

**Cause.** The dialog kept the version that it was opened with.

**Fix.** After that refusal it lists the changes again, as the commit's dialog does. The advice names the page's buttons.

**Test.** `second-look.test.js`.

**Cost.** None.
