# W68: a click was lost if its view was drawn anew during the press

**Found by** reading the page for causes of chance failures ([C10](C10-browser-tests-did-not-wait.md)).

**Cause.** A browser makes no click if the button is replaced before it is let go. A new status waited for the press to end, but the answer to a view's own call didn't.

**Fix.** Every answer waits while a button, a link or a choice is pressed.

**Test.** The second of `internal/ui/e2e/late-answers.test.js`.

**Cost.** An answer is shown up to two seconds later if a press never ends.
