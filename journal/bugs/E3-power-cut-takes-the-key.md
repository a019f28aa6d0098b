# E3: a power cut took the laptop's key

Found by the tester of the disk, a model. The settings folder was made without syncing those above it, so a power cut could take the only key to an encrypted survey.

They are synced now. An export and a new linked file had the like flaw, and now share one function that syncs a file, renames it and syncs its folder.

`power-cut-takes-the-laptops-key.sh` shows the first. Nothing tests the other two under a power cut. An export costs two more syncs.
