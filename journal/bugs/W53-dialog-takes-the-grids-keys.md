# W53: typing that was meant for the grid went into a dialog

**Found by** a tester of the page, a model, as a lead. After `Ctrl+S First Enter`, the next count became part of the message of a commit that had failed, or the address that a first sync asked for.

**Cause.** A commit's dialog gives the keys back at once. It took them again on a failure unless a key had been pressed meanwhile, and the questions that follow a commit always took them.

**Fix.** Such a dialog waits as a line at the top of the window while a grid has the keys (see W54). F9 or a click opens it, and Ctrl+S or Ctrl+Shift+S starts over.

**Test.** `internal/ui/e2e/late-dialog.test.js`.

**Cost.** Such a dialog needs F9 or a click.
