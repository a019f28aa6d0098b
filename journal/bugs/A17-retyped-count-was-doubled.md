# A17: a count that two people typed in again was doubled

The tester of the merge, a model, found it.

**The cause.** A new row could differ from a deleted one in a cell only if the table had no key.

**The fix.** `rowops.Resemblances` allows that under a made-up key too, if the other cells say something.

The first try took every `INTEGER` key for made up. A new site 2 on the left bank then stood for the deleted site 1, and an answer dropped it. So the key must have 15 digits, or a default.

**Test.** `merge/count-that-both-typed-again-is-doubled`.

**The cost.** More delete conflicts show a new row as one side.
