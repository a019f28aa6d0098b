# R108: a deletion waits for a foreign key that never acted

**Found by** the tester of the last fixes, a model. Rank 3, and rare. It came with 41bd334f: 0.3.0 and 3d332976 let the deletion land.

**How it shows.** Ben adds a foreign key with `ON DELETE CASCADE`, commits, and drops it again. He then deletes a sample by hand, and his note about another site clashes. The sample's deletion waits too, though he deleted no site.

**Promise.** P54. R100's journal file gives this cost only for a foreign key that acted.

**Cause.** `findUnlinkedChildren` in `internal/data/split/unlinked.go` takes the foreign keys of every commit's catalog. Those are needed only for commits of earlier releases, which lack tag 75.

**Script.** `merges/deletion-waits-for-a-foreign-key-that-never-acted`.

**Likeliest cure.** Take a catalog's foreign key only if some commit changed a table above it while the key was there.

It is open. There was no time to try a fix. The fix that caused it stays, since the bug that it mended was worse.
