# O47: an addition that was held twice counted twice

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A restored host held a sync again, with one more row than the first time. The first hold then came back. Accepting both took a count from 10 to 16, for one addition of 3.
- **Cause.** A merge knew two holds for one piece of work only by their hashes. So the two first commits clashed, as if each had set the count, and each second commit added the amount.
- **Fix.** The merge of a count looks at the work behind the splits of both sides. What both hold, or both write again, is one change (`counts/held_twice.go`). If additions don't explain the numbers, the sides must be equal with no other write, or they clash, and `resolve --add` is refused.
- **Tests.** `addition-held-twice-after-restore-counts-twice`, `TestWorkThatWasHeldTwiceCountsOnce` and `TestCountThatTwoHoldsDontExplainClashes`.
- **Cost.** A count that both sides have split reads the work behind those splits. That was not timed.

The fix of O61 has since replaced that rule. A first version clashed whenever only one side's number showed the repeated work, which would have held up an ordinary second review.
