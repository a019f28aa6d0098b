# A full disk

## The problem

On a nearly full disk one sync said `saved`, and the next "may or may not be saved". Failed syncs took the free space from 100 MB to 6, and `gc` then failed too.

It was reproduced on a 200 MB file system in memory, with 600,000 rows of which others had changed 24,000. There were two causes.

- A laptop downloads while its ticket waits. The download's failure ended the sync, although the ticket might still land. Saving itself needs a few kilobytes of disk.
- A sync saves the tables that it builds ahead, to free memory. If the branch then can't move, nothing refers to them. Cleanup only ran after a command that had saved work,
  and it begins by bringing indexes up to date and copying, both of which need room.

## What was chosen

A failure of the laptop's disk is now put aside until the work is saved. To the policy it looks like a slow download, which it already had to survive.

After a full disk, closing the database frees space in three rounds: packs that are wholly dead, then nine tenths, then half. Each round opens the store anew, since space comes back only when
the last file is closed, and so makes room for the next.

## What was not

- A file of ballast, deleted in need. It takes that space from every laptop for good, and the failed sync's own temporary files are ballast enough: they go first.
- Not saving what is built ahead. That would undo the gain in memory, for the sake of a rare case.

My first test passed with the freeing taken out. When the build itself fails, its files are temporary and go by themselves. The leak needs a build that succeeds and a later step that fails, and the test now has one.

## Ballast after all

That account held for a *nearly* full disk. With no byte free, 0.6.0 saved none of these on an encrypted survey of 1,200 members:

| what the laptop had | free | 0.6.0 | with ballast |
| --- | --- | --- | --- |
| a commit of one row | 0 | exit 1 | saved |
| a commit of 1.3 MB | 0 | exit 1 | saved |
| the same | 64 kB | saved | saved |
| 600 uncommitted rows, with `-m` | 0 | exit 1 | saved |
| one row, after a revocation | 64 kB | exit 1 | saved |

A sync writes before it sends: the commit, the check of names, a new host key, the note of its request. Making each of these optional would be a rule in many places, and the commit can't be. And temporary files are no ballast when another program has filled the disk.

So `.tabletrail/spare-room` keeps 1 MB of noise, from the first clone, remote or sync on. A sync or push that fails on a full disk before it has saved deletes that, and starts again. So does the sending of its photos: with 4 or 8 kB free, the rows were saved and every sync then stopped at those. It ends by taking back what room there is. No other command may spend it, or an import would leave none for the sync. Uncommitted work whose commit needs more than that still fails, with nothing lost. `full-disk-stops-a-sync-from-saving` is the test.
