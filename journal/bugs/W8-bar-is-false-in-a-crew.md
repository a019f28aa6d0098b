# W8: the bar is false in a crew (open)

**Found by** a tester of the page, a model. It called a colleague's rows and commits one's own.

**Cause.** The status counts this laptop's commits, whoever made them.

**Fix.** Only one sentence is mended: with no row of one's own waiting, the bar says "of yours or your crew's". The rest was not tried: "Your work is on stick" for a colleague's commits, "Nothing waits" for a row that came by stick, and a photo that a colleague has carried home.

**Test.** `internal/ui/e2e/open.test.js` shows the first of those.

**Cost.** None was measured.
