# E5: a photo that was once replaced made every sync need room

Found by the tester of the disk, a model. To see whether a commit names a cached file, a sync built the last shared tables on the disk.

It now builds them in memory. To search only the unsent commits would miss a file that an earlier commit names, and that only this laptop has.

`retaken-photo-makes-sync-need-room.sh` shows it. Such a sync holds the changed leaves in memory, compressed.
