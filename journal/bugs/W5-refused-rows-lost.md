# W5: refused rows were lost

**Found by** a tester of the page, a model. It showed in five ways.

**Cause.** Some refused typing lived only in a form, forgetting it was no step of undo, and what the program kept of it was written once and read by no cleanup.

**Fix.** The form's refused rows go into the list at once. The program keeps them again whenever their row's key changes or a correction is typed. Forgetting and correcting are steps that Ctrl+Z takes back, and it passes over no step. Cleanup keeps a file whose hash is in a draft. The form's message about a parent stands above its field.

**Test.** In `internal/ui/e2e/unsaved.test.js`, from "the form's refused rows" to "a refused value follows its row".

**Cost.** Each key in a correction writes its draft. That was not measured.

**A wrong guess.** Undo at first still passed over a step with nothing left to take back. But it judged that before earlier undos had had their turn, and the random test of undo ended with a refused row.

**Rows that were typed while the program was stopped** were the fifth way. The page now takes no such typing: see [page-visit.md](../page-visit.md#a-stopped-program).
