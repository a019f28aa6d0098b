# D14: a command gave up on a paused host after 77 s

**Found by** the tester of the operator's tools, a model. The manual says a minute.

**Cause.** The patience was looked at only between attempts, and the last attempt got its whole time.

**Fix.** After three attempts, the next may be silent only for what is left of the minute, or for two seconds. The limit is on silence, so an upload that is moving goes on.

**Test.** `leads/paused-host-takes-77-seconds`.

**Cost.** A host that would have answered between 62 and 77 s is given up on.
