# O22. A review of several branches that 0.1.0 left open took no more answers

**Found by** a reading of the changelog, by a model.

**How it showed.** Each answer was refused with the advice to abort, which dropped the answers so far.

**Cause.** Format 1 settled such a merge on its final tables, and had no turns to carry an answer out in.

**Fix.** The merge is opened again in turns, and given the answers that its resolutions tell of (`conflict/format1.go`). The working set stays as it is, and whatever differs from the outcome counts as an edit by hand. An answer that no longer fits is asked for again. Going on with the old way would have been shorter, but there `ours` for one branch drops the work of another.

**Tests.** `first-releases-open-review-takes-no-answers`.

**Cost.** Until the next change saves it, each command opens that review anew. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

A count that 0.1.0 had added up clashed when the review was opened again. The sum then counted as an edit by hand, so `theirs` was refused with a false reason.

**Fix.** A clash over a count that the old merge never asked about gets the sum as its answer, and `trail_resolutions` lists it as a `value`. I first tried the answer `add`, which refuses changes that 0.1.0 made.

**Test.** `first-releases-open-review-calls-a-sum-an-edit`.
