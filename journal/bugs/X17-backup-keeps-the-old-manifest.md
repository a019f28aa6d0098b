# X17: a backup that was made during a swap kept the old manifest

**Found by** a tester of the fixes, a model.

**How it showed.** A laptop slept with the manifest aside, and `cp -r` went over the last backup. That passed its check, and lacked the day's work.

**Cause.** The copy had the old manifest in place and the new one in the lock, and a file in its place always wins.

**Fix.** `verify --remote` and `remote recover` now look into the lock. If a manifest there goes on from the one in place, the check fails, and the recovery puts it back. A folder can't choose by itself, since it can't read an encrypted manifest, and the next night's copy leaves the same files with the newer one in place.

A copy over an older one that gets neither the manifest nor the lock can't be told from that older backup. That takes `host/*`, or a swap that ends during the copy. Renaming onto the manifest would close that gap, and bring X1 back. The guide has always asked for a new folder, where such a copy fails its check, and an older backup stays whole. So no promise is broken. `backup-with-neither-manifest-nor-lock` shows both.

**Test.** `backup-during-a-swap-keeps-the-old-manifest` and `recovery-takes-the-manifest-that-a-backup-has-aside`.

**Cost.** One listing of the lock in each check or recovery.
