# T40: a recovery that saw no loss left a wrong time settled (also T41)

**Found by** a tester of the fixes, a model.

**How it showed.** Monday's backup was restored by a laptop that had never seen Tuesday. `--at` a time on Tuesday gave Monday's count with no warning, at the old address or at a new one.

**Cause.** The log was told of a recovery only if the laptop knew of lost work, or the new home was no backup.

**Fix.** It is also told when the marker's times show that the files are copies, and when a backup is named the home by force. That left [T55](T55-recovery-of-a-copy-that-kept-its-times.md).

**Test.** `date-differs-after-a-recovery-by-a-laptop-that-saw-no-loss` and `date-differs-after-a-restore-at-a-new-address`.

**Cost.** The times between the last known work and such a recovery are called not settled for good, even if nothing was lost. One more swap in such a move.
