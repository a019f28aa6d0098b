# O72: after a restore, a count that was corrected back didn't clash with an addition

**Found by** the tester of the fixes of restores and carriers, a model. It came with the fix of O61, and was never released. The office accepted a held 3 and corrected the count to 10 again. After a restore, a colleague's 15 stood unasked.

**Cause.** Work that was held on both sides is taken out of the base. A correction to just the old value then looked like no change.

**Fix.** The base keeps a row in which a side has accepted a value and typed the old one again, if the other side has a third.

**Test.** `operator/correction-of-accepted-addition-does-not-clash`.

**Cost.** A merge of two such holds reads their rows once more. It was not timed.
