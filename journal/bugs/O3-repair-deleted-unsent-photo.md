# O3: a repair deleted an unsent photo with one bad bit

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The only copy went, and for an uncommitted cell the repair said "repaired". `verify` passed a laptop that lacked an uncommitted photo.
- **Cause.** A file without a debt was taken for a cached one, and a lost one was removed.
- **Fix.** Only a cached file is dropped. Any other is fetched again, or else reported as lost and kept in `files/damaged`. `verify` and `commit` name an uncommitted cell whose file is new, and is on neither the laptop nor a host.
- **Tests.** `repair-deletes-unsent-photo`, `repair-calls-deleted-photo-repaired`, `laptop-backup-lacks-photo-and-verify-says-ok`.
- **Cost.** None to speak of.
- **Left.** The bit is not mended: a photo has only its SHA-256, and trying each bit of 3 MB would hash 36 TB. A commit only warns of a missing photo, and its sync still says `saved`, since the cell may be a copy of a colleague's.

## A second look

The tester of the fixes, a model, found more. Both cases are open. A sync says `saved` for a photo that went missing before its commit, after one warning: `sync-says-saved-without-missing-photo`. A bad bit in an unsent photo is not mended: `repair-leaves-bad-bit-in-photo`. The manual no longer says that it is.
