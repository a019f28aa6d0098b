# W5: refused rows were lost

**Found by** a tester of the page, a model. It showed in five ways, of which one is still open.

**Cause.** Some refused typing lived only in a form, forgetting it was no step of undo, and what the program kept of it was written once and read by no cleanup.

**Fix.** The form's refused rows go into the list at once. The program keeps them again whenever their row's key changes or a correction is typed. Forgetting and correcting are steps that Ctrl+Z takes back, and it passes over no step. Cleanup keeps a file whose hash is in a draft. The form's message about a parent stands above its field.

**Test.** In `internal/ui/e2e/unsaved.test.js`, from "the form's refused rows" to "a refused value follows its row".

**Cost.** Each key in a correction writes its draft. That was not measured.

**A wrong guess.** Undo at first still passed over a step with nothing left to take back. But it judged that before earlier undos had had their turn, and the random test of undo ended with a refused row.

**Rows that are typed while the program is stopped.** They stay in the old tab, as not saved, and the tab warns before it closes. The person can now paste the next run's address there, and the tab opens that with the rows in the address's fragment. `internal/ui/e2e/handover.test.js` shows that.

**Still open.** That doesn't happen by itself, and the rows go if the old tab is closed or reloaded past its warning. `open.test.js` shows the first. Two cures were weighed, and neither was built. The next run could listen on the old port, but would then take requests without its own token. Every run could use one port, so that the browser's storage is shared, but another user of the computer could then serve that origin between runs, and leave a service worker that reads the next token.
