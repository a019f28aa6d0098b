# A181: `add` took a slip off twice under a later addition

The tester of reverts, a model, found it.

**How it showed.** The office reverted an addition of 14 to 10, while Ann subtracted 14 and then added 20. `resolve --add` gave 16 for 30.

**The cause.** The refusal looked only at her net change.

**The fix.** Against a revert, `add` also refuses if any one commit of the other side took something off. A commit records only its sum, so a subtraction and a larger addition in one commit still pass.

**Tests.** `add-takes-a-slip-off-twice-under-a-later-addition`.

**The cost.** More subtractions that have nothing to do with the revert need a `value`.
