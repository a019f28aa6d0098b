# B170: a sync said that rows wait after their review had landed

The tester of the clients' record, a model, found it.

**How it showed.** A sync stalled while a curator reviewed its held row. It then told of the decision, said that the row waits, and exited 3.

**The cause.** The report kept the verdict's outcome, though the laptop had moved to a later head that had the review.

**What was tried.** Once the laptop has moved, work whose review branch is gone counts as landed, as carried work already did. The first try stopped there. But rows can be held again on another branch, and a false exit 0 is worse than a false exit 3. So the verdict stands while any review branch builds on the work.

**That was undone, and the bug is open.** In the long storm 9312, a sync then reported `landed` and exited 0 for work that a curator had rejected. A branch that is gone doesn't say what was decided.

**Test.** `sync-says-that-rows-wait-after-their-review-has-landed` is expected to fail.
