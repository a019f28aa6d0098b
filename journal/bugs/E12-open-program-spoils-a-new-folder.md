# E12: an open program spoiled a folder that had taken its folder's place

Found by the tester of the disk, a model. A journal of the same name and size passed for the known one, so a shell wrote its next edit into another copy's journal.

The store now compares content: see [the rule](../bad-disks.md). The next edit goes into the new folder, and a transaction that began in the old one is refused. Comparing the last receipt would not do, since two copies have the same receipts.

`open-program-spoils-a-folder-that-was-replaced.sh`, `transaction-overwrites-a-folder-that-was-replaced.sh` and `TestAnOpenStoreFollowsAFolderThatTookItsPlace` show it. It costs a read of four bytes at each refresh, and a lookup for each chunk that a join has moved.
