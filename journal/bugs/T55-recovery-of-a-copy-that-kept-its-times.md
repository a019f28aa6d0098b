# T55: the recovery of a copy that kept its times left a wrong time settled

**Found by** a tester of the fixes, a model.

**How it showed.** After a restore by `cp -a`, a laptop that had never seen Tuesday recovered the host. A time on Tuesday then gave Monday's count with no warning.

**Cause.** The log was told of a recovery only if something showed a loss.

**Fix.** Every `remote recover` tells it. That a person runs the command is the sign.

**Test.** `date-differs-after-recovering-a-copy-that-kept-its-times`.

**Cost.** After a needless recovery, the times between it and the last work before it are called not settled for good.
