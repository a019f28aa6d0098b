# E8: a photo whose fsync failed was called fetched

Found by the tester of the disk, a model. The next try found the bytes in the page cache, and its fsync saved nothing.

A download that goes on now writes its start again, as [the journal does](../bad-disks.md). To remove the part after the failure would not cover a process that is killed in its fsync.

`photo-is-kept-after-a-failed-fsync.sh` shows it. Only a resumed download costs more.
