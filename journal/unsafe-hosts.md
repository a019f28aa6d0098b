# Hosts that can't keep a swap

Everything rests on one compare-and-swap. 0.4.0 tested that only on an empty bucket, and trusted every folder. Real services showed four ways past that, each with "safe on the host" printed.

| host | what happened |
| --- | --- |
| Garage, filled from a backup as the guide says | It ignores `If-Match`. It was never empty, so it was never tested, and a race lost saved rows |
| sshfs | Locks stay on each laptop. Three laptops lost a row within 2 to 22 rounds |
| `rclone mount` | Each laptop has its own cache, so two syncs 8 s apart lost one, with no race |
| Ceph 16, once versioning is on | It refuses every true `If-Match`. Nothing was lost, but after 45 s the host was called unreachable |

## When to test a bucket

A test takes five round trips, which is as long as all of `saved`. So it can't be part of every sync.

| option | verdict |
| --- | --- |
| Each laptop tests each address once | A storm's first lander pays a second, a key that only reads can't do it at `clone`, and a backup at the old address is missed |
| Test when the home's marker has another time | Exact, but it costs every sync a listing |
| Test on recovery and on naming a home | Taken. It covers the guide's steps |
| Test when the manifest was stored over 10 s after its own swap | Taken. `Last-Modified` comes with the read that every sync makes, so it is free, and it covers a restore that nobody announced. A false alarm costs one test |
| Test after five refusals that left the manifest as it was | Taken. S3 refuses both of two overlapping swaps now and then, so one refusal is no sign |

A copy that is made within 10 s of the last swap, at the old address, with no `remote recover`, is still not tested.

## Folders

One laptop can't test whether its lock reaches another, so we go by the kind of mount. A list of bad kinds would always be short of one, so the code lists the good ones.

- Linux says in `/proc/self/mountinfo` whether a share was mounted with local locks. A mount with a block device is the machine's own, which covers exFAT and NTFS through FUSE.
- macOS doesn't show `locallocks` through `statfs`, and rclone and FUSE-T present themselves as NFS. So NFS is refused there. macFUSE can claim to be local, so its name is checked too.
- On Windows, WinFsp's drives look like fixed disks, and only the file system's name gives them away. WebDAV calls itself FAT, so a network drive must also say that it speaks SMB.

Only Linux was tried on real mounts, with the scripts in [testdata/services](../testdata/services).

## A home on exFAT

The marker's number changes with each mount, and FAT has no time that copying leaves behind. So the home looked like a copy at another path.
We thought of a hidden file at the top of the drive, but people copy whole sticks, which would make two homes. The time of creation would do, but FUSE doesn't pass it on and the Finder copies it.
The stamp is now the drive's serial number with the path on the drive. Only an image of the whole drive has both.

## SeaweedFS

4.18 passes the suite and a storm of 40 laptops. It answers a request for a folder's name with 200, and keeps rival swaps waiting for a second. The product never asks for the first, and takes the second as a swap in doubt.

## Sites that replicate

The manual let an endpoint be a list, and never said that it must be one cluster. Two MinIO sites that replicate each passed the test, which went through one address. Ana and Ben were both told `saved`, and a new clone had one count.

The test now also makes a file through one address, and races swaps through all of them four times. Each race must have one winner, which every address must show at once. Reading alone would not do, since a site may have the file by then. The real sites showed it, and failed in the race.

| option | verdict |
| --- | --- |
| Test only when the host is tested | It misses a list that is set later, or comes from a variable. |
| Each laptop tests its list once | About ten round trips in every newcomer's first sync. |
| The manifest records the lists that have passed | Taken. A laptop also notes its own result, since it may only post tickets. |
| Refuse while an address is down | A list exists so that one may be down. |
| Pass over one that is down | It could be a replica, and take a swap later. |
| Keep to those that have passed, and test another when a command starts at it | Taken. It must pass together with one that has. |

Two laptops that each name a single, different site are beyond any test. The rule of [named addresses](named-home.md) stops that, unless a list from before this test has named both.
