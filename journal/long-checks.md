# The long checks before 0.5.0

## The question for real power cuts

Real cuts were last made [before 0.4.0](cleanup.md#what-the-crash-tests-found). Since then a laptop stores leaves as patches, cleanup copies them in stretches, a clone goes on where it stopped, and SQLite writes a linked file beside the store.
Does a real file system that drops its unsynced writes lose anything that one of those reported as done, or leave it half there?

One machine can't say. A killed process leaves its writes in the kernel's cache, and SQLite doesn't write through the simulated disk. A few virtual machines of one core are enough, each with its own laptops and host.

**At e45fddbf, 280 cuts lost nothing.** Eight machines with ext4 were cut 35 times each. They had reported 1,008 commits by Ana, 586 edits of the linked file and 1,485 saves.
Of the cuts, 118 fell in Ben's syncs, 39 in Ana's, 39 in a clone, 29 in an import or a query, 23 in a commit, 12 in a laptop's `gc`, 3 in an edit of the file and 17 in the checks. None fell in the host's cleanup.
Such cuts tear no block, and any sync saves all renames.

## The script

`scripts/power-cuts` had one laptop, which never caught up, refreshed a file or cloned. Now Ana edits one row in 20 of 60,000, Ben catches up and adds rows in a linked file, and Cy clones.
A build with coverage showed that this writes and reads patches, joins packs, copies in cleanup, keeps pieces of downloads and refreshes the file.

At d6aeceee its processes were killed six times on one machine. Five checks after a kill passed. Before the sixth we noted a batch that had never been written, and the check failed on that, as it must. Kills say nothing about unsynced writes.

## The simulation

These are runs of `lab simulate seeds`, on a shared machine. None was run twice, except to print the trace of the seed that failed. The run before 0.4.0 was larger, with 16,000 seeds.

| commit | hosts | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| d6aeceee | plain | 550000000 | 2,000 | 550000268 |
| d6aeceee | `--encrypted` | 551000000 | 300 | none |
| 57e3c042 | `--encrypted` | 551000300 | 500 | none |
| e574c675 | plain | 550002000 | 1,600 | 550002751 |

In 550000268 a sync with no faults took 604 s, which is over the limit. It ended up to date and with no error, but it downloaded two packs of one large entry twice: 17 MB in place of 8.5, on a slow link. The seed stops there, before its last checks.
[I41](bugs/I41-large-change-is-downloaded-twice.md) has the cause and the fix. `lab simulate show --first 550000268` plays it.

In 550002751 a laptop that was set up from a copy of another's disk, as a power cut would leave it, could not open its store: "a saved update fails its checksum".
A sync of the first laptop had been killed, and the seed sets disk faults. An `fsync` of the journal failed, and the next command built on that batch. [E1](bugs/E1-commits-after-a-failed-fsync.md) has the fix.

## The simulated disk

At d6aeceee the four tests of `internal/lab/sim/crash_test.go` passed with `TABLETRAIL_LONG=1` and `-thorough`, in five minutes on one core. The package's other tests were left out.
