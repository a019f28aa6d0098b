# E7: cleanup deleted unsent commits after one flipped bit

Found by the tester of the disk, a model. A wrong flag in an index was copied into a new pack under a good CRC. `verify` said `ok`, and the next collection took a commit for a leaf.

Nothing is copied by a damaged index now: see [the rule](../bad-disks.md). Taking back collected chunks had the same flaw, and now works out flags from the chunk. Reading a chunk whose entry hides its references is damage, so `verify --repair` mends a store that 0.5.0 left so, if it runs before the next collection.

`gc-deletes-commits-after-one-flipped-bit.sh` and `TestAnEntryThatHidesReferencesIsFoundAndMended` show it. A collection that meets a damaged index now reads every live chunk.
