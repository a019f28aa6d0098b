# E4: on a nearly full disk, photos were never sent

Found by the tester of the disk, a model. A catch-up that didn't fit left no room for the small notes that sending a photo needs.

We first mended the cause that was guessed: the store tried to publish the failed catch-up's chunks with every later update. The script still failed, since the kept pieces of the download had filled the disk before that, and stayed.
Both were real, at different amounts of free space. The pieces now give way on a full disk. A large write sets 128 KB aside, and an update that meets a full disk frees that, and publishes only what its root leads to.
A sweep of the free space found a third, at 8.5 MB: each note about a file saved the mirror too, which named all that was fetched. The files are then sent by a new client.

`full-disk-keeps-photos-from-being-sent.sh`, `download-that-just-fits-keeps-photos-back.sh` and `TestASmallUpdateFollowsALargeWriteThatFilledTheDisk` show it. A large write writes 128 KB more, and a download that filled the disk starts again.
