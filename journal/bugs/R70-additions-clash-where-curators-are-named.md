# R70: additions clashed once curators were named

**Found by** the tester of the fixes of restores, a model. Ben built on Caz's held row, and his sync waited whole. In the review a count that had only been added to clashed, and `add` was refused.

It has the root of R64, whose file has the cause, the fix and the cost. The script passed once that fix was in.

**Test.** `operator/additions-clash-where-curators-are-named`.
