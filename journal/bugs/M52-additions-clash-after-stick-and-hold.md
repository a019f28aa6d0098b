# M52: a count that was only added to clashed after a stick and a hold

The tester of the core found it. It was a model.

**How it showed.** A stick merged Dan's work with Ben's, and Cy had that merge. The home held Dan's row and landed Ben's addition. Cy's sync then clashed over the count with a NULL base, so `add` was refused.

**The cause.** The nearest ancestors were the stick's merge and the hold. Joined in that order, the hold took out an addition that the other side had, beside Ben's, and that sets a count. So the base's count was unknown.
The home had met no clash, since it took Ben's commit in before the stick's merge. The tester's guess, `markWentOn`, had no part in it.

**The fix.** A base is joined as the home does it. A plain merge that lacks a hold of its work comes last, after the commits that it joins (`merge/base_order.go`). The rule for counts is unchanged.

**Test.** `counts/additions-clash-after-stick-and-hold`.

**The cost.** Such a base takes one more merge for each part. Not measured. A merge of more than 64 commits is joined whole, and may still clash.

**Turned down.** Letting a hold subtract inside a base. A side that had decided otherwise could then have equalled the base, and lost without a conflict row.
