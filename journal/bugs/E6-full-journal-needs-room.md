# E6: a sync needed over 512 KB when the journal was nearly full

Found by the tester of the disk, a model. A full or torn journal had to be copied into a pack before any update.

If that copy meets a full disk, the journal now grows past its limit. A torn one can't, so its mirror is removed to make room.

`full-journal-makes-sync-need-room.sh` and `TestASmallUpdateNeedsLittleRoomWhateverTheJournalHolds` show it. While the disk is full, each update tries the copy first.
