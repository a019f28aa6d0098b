# X21: a sweep during a swap deleted a folder's manifest

Found by the tester of the core under faults, a model. A file server's clock was two days behind, so a sweep took a staged swap for litter. It removed the folder file by file. The swap took the lock with half of it, moved the manifest aside, and had nothing to put in its place.

A sweep now renames a folder before it empties it, so a swap gets the lock with all of its files or not at all. Litter must also be a day older than the last change of the folder that it is in, which goes by the server's own clock.
To put the old file back when the new one is missing was rejected: an NFS client that has cached the name as missing would undo a confirmed swap.

`sweep-during-a-swap-deletes-the-manifest.sh` shows it. It costs one `stat` for each command that writes.
