# M52: a count that was only added to clashed after a stick and a hold

The tester of the core found it. It was a model.

**How it showed.** A stick merged Dan's work with Ben's, and Cy had that merge. The home held Dan's row and landed Ben's addition. Cy's sync then clashed over the count with a NULL base, so `add` was refused.

**The cause.** The nearest ancestors were the stick's merge and the hold. A hold set the count if the other side had the held commit at all, so those two clashed, and the base's count was unknown. The tester's guess, `markWentOn`, had no part in it.

**The fix.** The reason for that rule is that a later addition may correct the held one. So it now applies only if one of the other side's additions was made on top of the held work (`counts/held.go`). Otherwise the hold takes its additions away, which is what the home gets by landing the two in the other order. The amounts must still explain both sides' numbers exactly.

**Tests.** `counts/additions-clash-after-stick-and-hold` and `counts/additions-clash-when-a-stick-is-pulled-after-a-hold`.

`counts/additions-clash-after-a-review-and-a-stick` has another hold in that row on the other side, for which the first form of the fix gave up.

**The cost.** Such a cell reads the held commits. Not measured.

**What failed.** We first took the stick's merge apart when joining a base. That passed the script, but the tester's random stories then met the same clash in a plain `pull` from the stick, where there is no base to join.
