# F42: a remembered flag fell on the server's column

**Found by** the tester of the clients, a model. `--column status=state` took Central's `Status` once the question had left, and emptied `state`.

**Cause.** Options were matched loosely anew each night.

**Fix.** A download records the heading that each name fell on. See [the rule](../what-a-download-says.md).

**Test.** `servers-status-empties-a-question-that-has-left.sh` and `TestAnOptionStaysWithTheHeadingThatItMeant`.

**Cost.** A download's record is longer.
