# G64: a restore after a plain move held rows that had landed

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** The home had been moved without force, and was later restored. Rows that had landed waited under a lock that came after them.
- **Cause.** The fix of G51 asked only whether the home had ever moved, and not whether that could have left a second one. So did `surelyLanded`, for what a stick tells of. It was never released.
- **Fix.** Only a forced move counts, or a naming that may have ended a dispute: the home never borrowed that other host's identity, and has not been recovered since. What a laptop saw under the home's present naming is always believed.
- **Tests.** `restore-after-a-plain-move-holds-landed-rows`, with both cases.
- **Cost.** None was measured.

After a forced move, work that is known only from a stick is still judged again if the rules have become stricter.
