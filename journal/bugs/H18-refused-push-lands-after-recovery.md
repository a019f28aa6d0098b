# H18: a refused push landed after a recovery

- **Found by** the first pass of testing, a model.
- **How it showed.** A very large push lost its swap, and was on the shared branch after the log was lost.
- **Cause.** Its record had gone to an index file before the swap, and every record in one counted as saved.
- **Fix.** The last record of a large index file counts only if the manifest or another index file has that file's checksum. Otherwise its commits wait until they are named.
- **Tests.** `refused-push-lands-after-recovery`.
- **Cost.** Such a record that was really saved waits too, and its tag is lost unless a laptop has it.

## A second look

The tester of the fixes of moves and recovery, a model, found this. The push still landed if its index file was the sixteenth, since the list of those sixteen is uploaded before the swap too. A list now vouches for its last file only if the manifest leads to that list. `refused-push-lands-under-joined-index` shows it.
