# E2: a pack that was one byte short lost every commit in it

Found by the tester of the disk, a model. A pack or a mask of the wrong size made the pack seem empty, to the repair too.

The repair now reads such a pack without its mask and directory, and finds records whose entries are gone: see [the rule](../bad-disks.md).

`cut-pack-loses-all-of-its-commits.sh` and `TestDamageToAPackCostsOnlyTheRecordsThatItHits` show it. It costs a sound store nothing.
