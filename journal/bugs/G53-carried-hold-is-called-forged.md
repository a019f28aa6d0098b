# G53: a hold that a new member carried from an old home was called forged

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A laptop with no work of its own carried an old home's split, and every laptop then warned of unsigned work.
- **Cause.** The split arrived under the new home's own split of its review branch, without the old home's merge. The audit passed one only as a direct parent of a merge, while the lander passes any that is sound by the bases that it records.
- **Fix.** The audit uses the lander's test too, if all the work that the split holds arrives with it. Without that condition a forger could record old bases, and take back what had landed.
- **Tests.** `split-from-old-home-is-called-forged` and `split-carried-to-empty-home-is-called-forged`.
- **Cost.** None was measured.

The fix of O67 made the first script pass by itself, since the old home's `main` then comes whole. The second showed that the cause was still there.
