# O35: a backup from before a move was called another survey

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** `remote set` refused it, so the guide for restoring at a new address could not be followed.
- **Cause.** It asked only whether the backup knew the laptop's home, and not whether the laptop knew the backup's.
- **Fix.** The home's remote may be pointed at any earlier home that has not heard of the move. The loss is noted, and a recovery follows as usual.
- **Tests.** `backup-from-before-move-is-called-another-survey`.
- **Cost.** None.
