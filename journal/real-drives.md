# What real drivers do with a rename

The folder's swap was designed against mocks with one habit each. A model then read Linux's drivers and ran 0.6.0 on Debian's kernel 6.1 under QEMU. Two faults lost saved work, and a third stopped work.

## FAT32 saves an empty entry

`vfat_rename` makes an empty entry, and fills it in when the file itself is next written. We synced the folder, which wrote the empty one. Even with `flush`, the manifest and a new pack had 0 bytes 15 s after `saved`, and were whole after 37 s. A stick that was pulled meanwhile could not be cloned. The first guess was clusters that two entries list, which was wrong. Linux's exFAT had the right bytes.

The trial cure synced the file and both folders in the two places where a host renames. But a laptop's own store, its photos, its keys and its exports rename in the same way, and may lie on a stick too: there 0.6.0 left a commit's pack with 0 bytes. So the rule is now `disk.SyncMove`: the file first, then its new folder, then its old one. The old one matters, since a name that a power cut brings back in the scratch folder is later removed, which on FAT frees the bytes of both.

- A swap also syncs the move aside before it fills the place. Otherwise a pulled stick could have an empty file aside, which would go back as the manifest.
- Whoever relies on another's rename syncs the file too: a reader of the manifest, a repeated upload, and a store's next writer.
- `crashfs` now always empties a renamed file whose folder is synced before it, so every crash test checks the rule.
- A swap makes nine syncs where it made four, and an upload four where it made two. We thought of doing that only on FAT. But a share or a FUSE mount may hide the kind of its disk. Only the stand-in host asks, since a storm writes thousands of files through it.

A stick that is pulled *during* a sync can still be damaged, since FAT has no journal.

## NFS opens a file by a name that it has lost

Ben ends Ana's slow swap. He refreshed his cache, she moved the manifest aside, and he still opened it by its cached name. So he took the place for filled, and deleted both of her files. It showed on Linux's real client and server, with that moment widened.

The refresh came too early. It is now a listing of the folder inside `fill`, after the file has been seen aside, which covers every caller.

## SMB remembers a miss

Linux remembers a missing name for 1 s, and Windows for 5 s. A reader waited that out only if it had seen the manifest aside. If the swap ended first, the sync said that the host had lost changes. It took a mock to show: 38 rival syncs on real Samba were sound.

| option | verdict |
| --- | --- |
| Wait whenever the host is known to exist | Every command on a stick that has really lost its manifest would take 6 s for each read. It would not help a pack, or a laptop that founds a host beside a rival. |
| Wait while a listing has the name | Taken, for any file or a folder above it. A true miss costs a listing and no wait. |
| Wait for the manifest of a known host on SMB | Taken too, since Windows also caches listings. That was not run on Windows. |

## Tests

`internal/bucket/folder/drives_test.go` has a mock of each habit. Three `.bench` files in `testdata/faults/hosts` run the real drivers, in under a minute each. They fail on 0.6.0 and pass now.
