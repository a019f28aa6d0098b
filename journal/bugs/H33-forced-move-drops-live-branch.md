# H33: a live branch was not put back after a forced move

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** A branch at an earlier commit of `main` was missing on the new home, and its owner's sync said that all was saved.
- **Cause.** O13's fix took a missing branch for deleted if any deleted head reached it. That holds only if the move copied every branch.
- **Fix.** A forced move leaves the hidden ref `^forced`, which later moves copy. On such a home every missing branch is put back.
- **Tests.** `forced-move-drops-live-branch`.
- **Cost.** One more swap in a forced move. After one, a laptop that has not heard of a deletion brings that branch back.

Comparing heads more closely was considered. The refs don't say which name was deleted, so any such test may drop a live branch.
