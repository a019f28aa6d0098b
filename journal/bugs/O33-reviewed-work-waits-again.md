# O33: reviewed work waited again after a move

- **Found by** the tester of the latest fixes of moves and recovery, a model.
- **How it showed.** A branch was reviewed, deleted and started again under its name. After a move, a laptop put the old review branch back.
- **Cause.** H41's fix counted the heads of deleted branches only while the host had no branch of that name.
- **Fix.** It is open. A deleted head doesn't keep its branch's name. If every deleted head counted, a recovery would again drop waiting work that somebody had tried on a branch since deleted. That part of H41 was worse than work that waits twice, so its fix stays.
- **Tests.** `reviewed-work-waits-again-after-move`.
