# K5: a commit that exited 1 was sent, and its additions counted twice

**Found by** the tester of the core, a model. A commit's fsync was slow and then failed, while `sync --watch` ran. 10 + 3 ended as 16.

**Cause.** Readers see a batch of the journal before it is durable. The watch read the commit, the failed writer took the batch back, and the watch still had its chunks in memory.

**Fix.** Sending already starts with a step under the write lock, which refuses a commit that `undo` has taken back. It now also refuses one that the store no longer holds.
We first wanted readers to pass over a batch without a receipt while the lock is held. But a power cut can lose the receipt of a saved batch, and a reader would then miss a commit.

**Test.** `core/failed-commit-is-sent-and-counts-twice`.

**Cost.** None.
