# W2: correcting a red cell overwrote a colleague's value

**Found by** a tester of the page, a model. A sync had brought 33 under the red text, and 31 replaced it with no message.

**Cause.** A correction was compared with what the row held by then, which the refused text hid. A file chooser hid the grid in the same way.

**Fix.** A correction is compared with the value that the refused edit saw. A chosen file is compared with what the column held when the chooser was asked for.

**Test.** In `internal/ui/e2e/unsaved.test.js`, the first two tests.

**Cost.** None was measured.
