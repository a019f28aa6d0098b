# W67: a grid whose rows came late took the keys from a correction

**Found by** running the browser tests with the page's calls delayed ([C10](C10-browser-tests-did-not-wait.md)). After a reload, the rest of a correction in the list of refused values was typed into the grid.

**Cause.** A grid takes the keys when its first rows come, unless they are in the view or a dialog. The list and the search for a table are in neither.

**Fix.** It leaves the keys to those too.

**Test.** The last of `internal/ui/e2e/late-answers.test.js`.

**Cost.** None known.
