# I17: a settled time had two answers after a recovery

**Found by** the project's own records, and scripted by the tester of the operator's tools, a model.

**How it showed.** Ana synced with a recovered host before Ben had put Tuesday back, and got Monday's count for Tuesday with no warning.

**Cause.** Any later landing settled a time, also one from after the recovery.

**Fix.** A recovery's record says when it was made. A time before that is settled only by a later landing that is also from before it, whether the backup had that or a laptop has restated it.

Recording what the recovering laptop had seen was weighed. But another laptop may have seen more.

**Test.** `date-differs-while-a-restored-host-lacks-work`.

**Cost.** The times between the last landing and a recovery are called not settled for good. They still get their answer.
