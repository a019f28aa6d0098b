# A71: a kept site took its neighbour's code, and lost a sample

The model of the merge found it, in seed 702301. It came with [the rule for deletions](../what-comes-back.md).

**How it showed.** Bob swapped two sites' codes, by which samples refer to them, and later deleted one. `ours` on the tangle showed both sites with one code. The site's old sample was gone afterwards.

**The cause.** A kept row gets the edits that its deletion removed. A tangle's keys were exempt, but not the other values that children refer to. So half of the swap came back, and the sample had another parent in its way.

**The fix.** Those values stay as the tangle's side has them.

**Tests.** The story is in the model's `found.txt`.

**The cost.** None.
