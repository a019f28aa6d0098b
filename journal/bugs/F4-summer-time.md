# F4: summer time moved a visit to the day before

**Found by** the tester of import and export, a model. Winter's times made a `TIMESTAMP` column, which turned a later `00:30+01:00` into UTC.

**Cause.** That of [F3](F3-values-changed-to-fit.md).

**Fix.** The column becomes `TEXT`, and the winter's times get their spelling back. See [the rule](../guessed-types.md).

**Test.** `summer-time-moves-a-visit-to-the-day-before.sh` and `TestAFeedGivesTheSameHoweverItIsCutIntoNights`.

**Cost.** The change of type waits for review, unless a curator imports.
