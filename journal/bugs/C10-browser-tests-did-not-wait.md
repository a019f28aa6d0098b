# C10: browser tests went on before the page was ready

**Found by** a run of CI, which was refused for "the address that a first sync asks for doesn't replace a note that its dialog hides".

**Cause.** The test waited for the words "Share this survey", which it took for the title of the dialog. A button in the sidebar has them all along. So it didn't wait, and measured the commit's dialog whenever the commit took longer than two calls of the driver. The page was right. A test in `late-dialog.test.js` had the same wait, and so could pass without meeting its dialog.

**Fix.** Both wait for the words in a dialog.

**The same mistake elsewhere.** All the browser tests were read, and run with the page's calls delayed and with the program paused now and then.

| tests | what they took for done |
| --- | --- |
| All that wait for the bar | It says "Saved" before the sync has merged. `safety` now waits for the sync's end too. |
| Two of the desk | The bar counts the clashes before the cards are drawn. |
| The switch, and two of refused values | They reloaded before the program had heard of the change. |
| Two that expect a question after a sync | A grid that came late had taken the keys, so the question waited at the window's edge. |
| The stages of a sync | A slow reading shows a second button called Stop. |
| Six of searches and corrections | Three statuses had come, but the value might not be saved yet. They now wait until the tab has nothing left to save, and then assert at once. |
| Empty text in a cell | The cell shows a value before it is saved. |
| A press on a button | A status had replaced the button between finding it and pressing it. |
| Those with MinIO | Its port was free a moment before. It now has a loopback address of its own. |

Three causes were the page's own: [W66](W66-check-of-the-host-did-nothing.md), [W67](W67-late-grid-took-the-keys.md) and [W68](W68-click-lost-to-a-late-answer.md).

**The log.** The failure's message was lost, since the expected failures filled the end of the step's log. `internal/ui/e2e/failures.js` now ends it with each failed test, its browser, its line and its message, in the form that `.ci/run` repeats.

**Runs.** Before the fix, the test failed 2 of 40 plain runs on a busy machine, and 9 of 10 with delayed calls. After it, it failed none of as many.

**A test that timed the saves.** "A column is typed down through a filter…" in `whole.test.js` gave 150 saves 20 seconds after the last key. With a load of over 100 on 32 cores they needed at most 0.4 s, in three runs in each browser. With each call delayed by a further 200 ms they needed 29 s in Chromium. For a while `comesToHold` gave 20 seconds for each new answer, which loosened every test that uses it, so it has 20 seconds in all again.
This test passes each of the page's calls through its own process, which each query of `comesToHold` stops. It now gives the tab the same 20 seconds to save everything, and then asks once.

**A wrong guess.** Fourteen runs that were starved of processor time didn't show it, probably since that slows the driver as much as the program. Delaying the page's calls did.

**Cost.** None.
