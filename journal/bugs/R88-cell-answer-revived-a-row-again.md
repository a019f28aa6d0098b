# R88: an answer about a cell was recorded as bringing its row back

The model of the merge found it, with seed 71005809 of a sweep about all five hard things.

**How it showed.** A review of three branches kept a new sample. Reviewing them one at a time put that sample in a tangle, so `ours` dropped it.

**The cause.** The first review had overruled Ann's deletion of a site. The second settled only a cell of that site, and yet noted that it had brought the row back. The third merge then searched Ann's commits from the second one's base, met a swap of keys there, and took the key for used again.

**The fix.** Only a conflict over more than a cell can overrule a deletion. It costs nothing.

**Test.** The story is in `internal/lab/model/play/testdata/found.txt`.

**A wrong guess.** I first suspected that a review of many lacks the knots of its earlier turns. The story has none.
