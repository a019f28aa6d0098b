# Z42: locked files used up the time of the other linked files

**Found by** the tester of upgrades, a model.

**How it showed.** Under `--timeout 1s`, the waits for two locks left a small third file behind.

**Cause.** Since I47, all files shared one half second past the deadline, in a fixed order.

**Fix.** Each file has a half second of its own.

**Test.** `TestLockedFilesLeaveTimeForTheOthers`, on a simulated clock.

**Cost.** A command may end half a second later for each file that is locked or too large.
