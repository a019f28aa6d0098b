# Y93: after a reverted slip, keeping an edit deleted from a backup

- **Found by** a tester of the fixes, a model.
- **How it showed.** A table was backed up, emptied and put back. Keeping a stale edit of a row that was deleted later removed its backup.
- **Cause.** A row's return was not noted, so all the originals seemed to be gone.
- **Fix.** A row that has come back no longer counts as deleted.
- **Tests.** `kept-edit-deletes-from-a-backup-after-a-reverted-slip`.
- **Cost.** None that was measured.
