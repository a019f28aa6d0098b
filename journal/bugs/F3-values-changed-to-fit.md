# F3: later values were changed to fit a guessed type

**Found by** the tester of import and export, a model. A phone number lost its plus, and a number of 19 digits kept 16.

**Cause.** Of all codes, only one with a leading zero widened a guess.

**Fix.** A later cell has the same test as a first one. See [the rule](../guessed-types.md).

**Test.** `later-download-loses-a-phones-plus.sh`, `later-long-number-is-rounded-to-a-real.sh` and `TestAFeedGivesTheSameHoweverItIsCutIntoNights`.

**Cost.** A download is scanned once or twice more, and each cell of a guessed column is classified.
