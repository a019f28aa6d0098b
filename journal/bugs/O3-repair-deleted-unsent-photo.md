# O3: a repair deleted an unsent photo with one bad bit

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The only copy went, and for an uncommitted cell the repair said "repaired". `verify` passed a laptop that lacked an uncommitted photo.
- **Cause.** A file without a debt was taken for a cached one, and a lost one was removed.
- **Fix.** Only a cached file is dropped. Any other is fetched again, or else reported as lost and kept in `files/damaged`. `verify` and `commit` name an uncommitted cell whose file is new, and is on neither the laptop nor a host.
- **Tests.** `repair-deletes-unsent-photo`, `repair-calls-deleted-photo-repaired`, `laptop-backup-lacks-photo-and-verify-says-ok`.
- **Cost.** None to speak of.

## A second look

The tester of the fixes, a model, found that two cases were left.

**A sync said `saved` for a photo that went missing before its commit.** A commit owed only the files that the laptop had, since an absent file's cell may be a copy of a colleague's. It now also owes an absent file that no host has and no earlier commit has written, so the sync exits 7. `sync-says-saved-without-missing-photo` shows it, and `restored-cell-is-not-owed` shows that a colleague's cell is no debt. Such a commit, and `verify` before it, read the history. That was not measured. [O53](O53-photo-lost-in-an-open-merge.md) brought in the cells of an open merge.

**A bad bit in an unsent photo was not mended.** Trying each bit of 3 MB against the SHA-256 would hash 36 TB. A held file now has a CRC-32 beside it, which says which bit has turned, and the hash confirms that before anything is written. `repair-leaves-bad-bit-in-photo` shows it. Holding a file reads it once more, which was not measured. A file that 0.3.0 attached has no CRC.
