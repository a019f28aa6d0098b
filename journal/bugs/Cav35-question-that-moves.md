# Cav35: a question that moved into a group leaked

**Found by** a reading of the manual's caveats, and shown by the tester of import and export, a model. `phone` was private or left out, and came in the clear as `contact-phone`.

**Cause.** A remembered heading that had gone was passed over, and a new one was always added.

**Fix.** `askMovedSecret` asks about new headings in any part while a secret is missing. See [the rule](../same-row-or-column.md).

**Test.** `question-that-moves-into-a-group-leaks.sh`, `renamed-question-comes-in-the-clear.sh` and `TestASourceKeepsItsSecrets`.

**Cost.** Once such a question has left the form, each new one stops the feed for an answer.
