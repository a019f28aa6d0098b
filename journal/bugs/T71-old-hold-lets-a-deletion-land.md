# T71: a site that was kept from a hold of 0.5.0 lacked a sample

**Found by** the tester of the operator's tools, a model.

**How it showed.** It was A28 with a sync that 0.5.0 had held, and `verify --merges` listed nothing.

**Cause.** 0.5.0 had let the sample's deletion land, so it was gone before the review. No old split was ever made again.

**Fix.** `verify --merges` splits that work again, against what the lander had merged before it, and lists the hold if more would wait today. My first try split it against its own base, where nothing clashes. The review still doesn't bring the sample back: its deletion has landed, and others may have built on that.

**Tests.** `old-hold-loses-a-sample-of-a-kept-site`.

**Cost.** The time to split again.
