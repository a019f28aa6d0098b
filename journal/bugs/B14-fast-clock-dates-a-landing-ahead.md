# B14: a fast clock dates a landing ahead

**Found by** the tester of the core under faults, a model.

**How it showed.** After a read of the manifest that took 8 s, a settled time lacked a row that had landed 2 s before it.

**Cause.** The laptop's clock was trusted by up to the length of that read.

**Fix.** If the read leaves the host's clock in doubt by over 3 s, the landing gets the earliest time, and its own record gives the latest as a delay. A time between the two is refused.

An earlier fix trusted the clock by one second at most, and recorded nothing. A late answer then dated a landing too early with every clock right (B15), so it was taken out.

**Test.** `fast-clock-dates-a-landing-ahead` and `late-answer-dates-a-landing-too-early`.

**Cost.** After a read of over 2 s, as many seconds can't be asked for by time.
