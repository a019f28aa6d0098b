# T30: a settled time lacked work after a move by force

**Found by** the developer who mended I17, a model, in a search for the same mistake.

**How it showed.** The office named a new home without having seen Tuesday's work, and got Monday's count for Tuesday with no warning.

**Cause.** That of [I17](I17-date-differs-after-a-recovery.md).

**Fix.** A move by force leaves the same mark in the new log as a recovery.

**Test.** `date-differs-after-a-forced-move`.

**Cost.** As for I17.
