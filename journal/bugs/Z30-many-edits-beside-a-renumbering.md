# Z30: a million edits beside a renumbering run out of memory

This stays open.

**Found by** the tester of size and bad links, a model, as a part of [Z3](Z3-revert-of-a-renumbering.md).

**How it shows.** Species are renumbered, and then a million of the counts that followed are corrected. The revert of the renumbering dies on a laptop of 4 GB. So does the larger job of `replaced-rows-beside-a-renumbering-take-their-square.bench` with `TIMES=10`, which merges 640,000 such rows.

**Cause.** Each row that one side moved and the other changed is held in memory, in three versions.

**What would cure it.** Such a row would have to be merged at its new key as the changes stream by, once its parents are judged. That was not tried.

**Test.** `many-edits-beside-a-renumbering-run-out-of-memory` is expected to fail. The memory runs out after about 45 s of CPU. With more of it, the revert had reached 5.8 GB of address space when it was stopped after 200 s, so the test is far from passing by chance.
