# B58: a kept site lost a sample if its hold was split again

The tester of the core under faults, a model, found it.

**How it showed.** Ana added a sample and deleted its site. She synced with a stick, and later with the home. The office turned the deletion down, and the sample stayed gone.

**The cause.** The inner hold showed no change in the sample's row, so it was passed over. The base then had the sample, and the keeper seemed to have deleted it.

**The fix.** Every hold whose backlog has the deleting commit bears on what that removed.

**Tests.** `kept-site-loses-a-sample-if-its-hold-was-split-again`.

**The cost.** None was seen.
