# O33: reviewed work waited again after a move

- **Found by** the tester of the latest fixes of moves and recovery, a model.
- **How it showed.** A branch was reviewed, deleted and started again under its name. After a move, a laptop put the old review branch back.
- **Cause.** H41's fix counted the heads of deleted branches only while the host had no branch of that name.
- **Fix.** After a move that was not forced, to a host that has not been recovered since, every deleted head counts. Such a host has lost no review branch.
- **Tests.** `reviewed-work-waits-again-after-move`.
- **Cost.** None.

After a recovery that work can still wait again, as a deleted branch can come back. If every deleted head counted there, waiting work would be dropped once somebody had tried it on a branch since deleted.

`reviewed-work-waits-again-after-recovery` shows that, and is expected to fail.

## Since 0.5.0

It went with its feature: see [one judge](../one-judge.md).
