# W8: the bar was false in a crew

**Found by** a tester of the page, a model. It called a colleague's rows and commits one's own.

**Cause.** The status counts this laptop's commits, whoever made them. Review listed only what the home itself had shown.

**Fix.**

| case | now |
| --- | --- |
| Only a colleague's rows wait | The bar says "of yours or your crew's". |
| Only a colleague's commits are on a stick | The bar says that one's own work is in the survey, and the crew's is not. A commit is a colleague's only if nobody who has committed on this laptop made it. |
| A stick has told of a row that waits | Review says so, and not "Nothing waits". |
| A colleague has carried a photo home | The laptop can't know that, so the bar says that it hasn't heard so. |

**Test.** `internal/ui/e2e/whose-work.test.js`.

**Cost.** The page's status walks the unsaved commits a second time. That was not measured.

**A wrong try.** The bar at first said "Saved" to someone who only carries work. That hid that the tables on the screen have rows which the survey lacks.
