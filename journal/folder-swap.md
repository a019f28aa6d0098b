# A folder's swap, on a share that promises little

A swap on a folder used to lock a file, compare the manifest, and rename the new one onto it. A share promises neither step. It frees the lock of a laptop that sleeps (X2), and Linux's SMB client may delete the target of a rename and then fail (X1).

## The rule

A swap never renames onto a file, and each of its renames passes through a folder that only that swap has.

1. It renames a folder with the new bytes to `.work/lock`. That fails while another swap's folder is there.
2. It moves the manifest into a folder of its own inside the lock. This move decides the swap.
3. If the moved file is the one that it expected, it moves the new bytes to the empty place. Otherwise the old file goes back.

A laptop that has waited for a second or so ends the other's swap. It removes the inner folder, which the server allows only while that is empty, and a sleeper's move then fails. If the folder is not empty, it takes step 3 itself. A reader that finds no manifest looks into the lock, and goes by the same rule. No clock decides anything but when to begin that.

Since step 3 compares the file that was really moved, a stale cache or a restore in the middle of a swap ends as a conflict.

0.5.0 locks a file of the name `.work/lock`, so it can't swap while the folder is there. Each swap also removes the files that 0.5.0 has staged, which stops one that sleeps after its comparison.

## The options

| option | why not |
| --- | --- |
| A new name for each generation, such as `manifests/N`, with a stub in `manifest` | This was the plan, and was not built. A folder could no longer be copied into a bucket, or restored by putting `manifest` back. It also needs a floor against sleepers, and a fresh listing for each read, which SMB and NFS clients cache. |
| Keep the lock, and remove the others' staged files | It mends X2 alone. |
| Keep renaming while the target is missing | A laptop that dies in between leaves no manifest. |
| Put the old file back when a swap is ended | Whoever does so must know that the swap has not finished, and a cache may say that wrongly. Going forward needs only a rename that fails if it is late. |

## The cost

Nothing changes in a host at rest, so nothing is converted. A swap makes four renames where it made one, and four syncs where it made two. A laptop that is killed in a swap holds the next one up for 1 to 5 s, where its lock used to end at once. One that is paused no longer stops the others.

Between steps 2 and 3 there is no file `manifest`. A snapshot from that moment works, since it has the lock. A copy by `cp -r` that passes the name just then, and `.work` at another time, has no manifest. The guide's check of a backup finds that, unless the copy went [over an older one](bugs/X17-backup-keeps-the-old-manifest.md). In that moment 0.5.0 says that the host has lost changes, and its recovery fails without a change.

Under Wine, listing the lock failed while a rival renamed it, so a listing is tried again.

[Real drivers](real-drives.md) later showed three more faults, and raised a swap to nine syncs. The scripts here use a FUSE mount with one habit each. `TestSwapsOfSleepersLoseNothing` has four laptops sleep and fail at random steps on a share with both habits.
