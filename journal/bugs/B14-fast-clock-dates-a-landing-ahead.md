# B14: a fast clock dated a landing ahead

**Found by** the tester of the core under faults, a model.

**How it showed.** After a read of the manifest that took 8 s, a settled time lacked a row that had landed 2 s before it.

**Cause.** The laptop's clock was trusted by up to the length of that read.

**Fix.** It is trusted by at most the second that the host rounds off. A date that is then too early shows against the manifest's stored time, and the stretch is refused as any stall is.

**Test.** `fast-clock-dates-a-landing-ahead`.

**Cost.** After a slow answer from the host, a few seconds of history may be refused.
