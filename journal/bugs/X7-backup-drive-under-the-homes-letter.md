# X7: a backup drive that got the home's letter passed for it

**Found by** the tester of outside services, a model.

**How it showed.** A sync with the backup was called saved at the home.

**Cause.** The backup stands at the home's own address, so [naming addresses](../named-home.md) can't help. To a laptop it is a restore that nobody has recovered yet.

**Fix.** A folder whose marker has another time than the home's record takes no sync, push or deletion until somebody recovers it, or names it the home again. An upgrade records the marker's time anew, so a home that was restored long ago asks nothing.

Explorer, the Finder and `cp -a` keep a file's time. Such a copy at the home's path is the same in every bit, and so is a restore. Comparing the stored time of the last manifest that a laptop saw was not built, since it tells nothing once anybody else has synced before the backup.

**Test.** `backup-drive-under-the-homes-letter-is-called-home` and `restored-folder-takes-work-once-recovered`. Many older tests need a sync with a restored host that nobody has recovered. A build that logs each refusal found those, and they now restore with the files' times. The same build then showed that none meets the refusal.

**Cost.** One listing of a small folder in each sync or push. After a restore by `cp -r`, the guide's `remote recover` can't be left out.
