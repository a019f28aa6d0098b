# T44: a repeated push never learnt what the host is (also T45)

**Found by** a tester of the fixes, a model.

**How it showed.** After exit 7, a second push saved its photo on a backup under the home's letter. Another exited 0 and left a stick's photos behind.

**Cause.** Only a push that moved a ref found the host's role, and looked at its marker.

**Fix.** A push that moves nothing does both before it sends photos.

**Test.** `repeated-push-saves-a-photo-on-the-backup` and `repeated-push-leaves-a-sticks-photos-behind`.

**Cost.** One listing in such a push.
