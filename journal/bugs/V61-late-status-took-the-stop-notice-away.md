# V61: a late status took away the notice that the program had stopped

**Found by** the developer of the page, a model, who ran the browser tests with the page's calls delayed at random. "No key reaches the grid after SIGKILL" failed once in Firefox.

**How it showed.** The notice came, and went again. The grid then took keys until the next status failed.

**Cause.** Two requests for the status were under way as the program ended. The earlier one failed. The later one had been answered, and the page read that answer last, and believed it. Holding the two answers in that order gave the same failure every time.

**Fix.** Once a status has found the program gone, the page ignores every answer that was asked for before then. A program that answers again is noticed by the next poll, as before.

**A wrong guess.** We first thought that Escape closed the notice in Firefox. In 24 traced runs it never did.

**Test.** "A status that was on its way as the program stopped doesn't take the notice away" in `internal/ui/e2e/stopped.test.js`.

**Cost.** None.
