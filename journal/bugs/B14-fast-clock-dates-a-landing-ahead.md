# B14: a fast clock dates a landing ahead

**Found by** the tester of the core under faults, a model.

**How it showed.** After a read of the manifest that took 8 s, a settled time lacked a row that had landed 2 s before it.

**Cause.** The laptop's clock is trusted by up to the length of that read.

**Fix.** **It is not mended.** I trusted the clock by one second at most, and counted on an early date showing against the manifest's stored time. But a laptop never reads that time for its own swap. So a late answer then dated a landing too early with every clock right (B15), and I took the change out. What is left to try is to record the length of such a read as a delay.

**Test.** `fast-clock-dates-a-landing-ahead`, which still fails.

**Cost.** None.
