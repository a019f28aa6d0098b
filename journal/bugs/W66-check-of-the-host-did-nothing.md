# W66: Check the host sometimes did nothing

**Found by** running the browser tests with the page's calls delayed ([C10](C10-browser-tests-did-not-wait.md)).

**Cause.** The check ran under the signal of the list's last reading, so any change of the status cancelled it, with no word. One that got through drew the list twice, which closed changes that had just been opened.

**Fix.** The check lasts as long as the view, and only the status draws the list again.

**Test.** The first of `internal/ui/e2e/late-answers.test.js`.

**Cost.** None known.
