# C10: browser tests went on before the page was ready

**Found by** a run of CI, which was refused for "the address that a first sync asks for doesn't replace a note that its dialog hides".

**Cause.** The test waited for the words "Share this survey", which it took for the title of the dialog. A button in the sidebar has them all along. So it didn't wait, and measured the commit's dialog whenever the commit took longer than two calls of the driver. The page was right. A test in `late-dialog.test.js` had the same wait, and so could pass without meeting its dialog.

**Fix.** Both wait for the words in a dialog.

**The log.** The failure's message was lost, since the expected failures filled the end of the step's log. `internal/ui/e2e/failures.js` now ends it with each failed test, its browser, its line and its message, in the form that `.ci/run` repeats.

**A wrong guess.** Starving the test of processor time didn't show it, since that slows the driver as much as the program. Delaying the page's calls did.

**Cost.** None.
