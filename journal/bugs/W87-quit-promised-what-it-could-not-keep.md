# W87: Quit said that a value would be listed again, though it could not be kept

**Found by** the tester of the page's fixes, a model. On a full disk a typed value was refused, and its draft could not be written either. Quit promised to list it again and cleared the page. The next run listed nothing. Release 0.3.0 has this.

**Cause.** `quitButton` waited for `keepDrafts`, which also resolves after a failure, and never asked `hasUnkept`.

**Fix.** Quit tries to keep the drafts before its question. If that fails it says that only this tab has them, and leaves the page as it is. The list then offers to take them to the next run.

**Test.** `internal/ui/e2e/quit-promises-what-it-could-not-keep.test.js`, which limits the size of the program's files with `prlimit`.

**Cost.** None.
