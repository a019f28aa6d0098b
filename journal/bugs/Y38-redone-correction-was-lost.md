# Y38: a correction that was made again was lost to a rejection

The tester of short stories, a model, found it.

**How it showed.** Ana's `UPDATE` lacked its `WHERE` and waited. She reverted it and ran it again on one row, while the curator rejected the slip. Her new value was neither in the survey nor held.

**The cause.** The base had the slip, so her side looked unchanged in that row, and the rejection won.

**The fix.** Where both sides have undone one commit of the base, any of its places that a side has written again clash. It is the search of [who else wrote](../who-else-wrote.md).

Giving the base the old value would have let her row land. That was turned down, since the rules would have to judge work that shows in no diff from the true base.

**Test.** `season/redone-correction-is-lost-to-a-rejection`, and `TestWorkThatIsDoneAgainClashesWithTheOtherSidesRevert`.

**The cost.** That sync waits whole, since the row has no known base.
