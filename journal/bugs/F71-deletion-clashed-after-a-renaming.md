# F71: the server's deletion clashed after a renamed question

**Found by** a tester of the fixes, a model. With `--replace`, each deletion of an older submission stopped the night's import.

**Cause.** A spared answer counted as the office's work for good.

**Fix.** That of [F70](F70-new-heading-refilled-an-emptied-cell.md).

**Test.** `deleted-submission-clashes-after-a-renaming`.

**Cost.** That of F70.
