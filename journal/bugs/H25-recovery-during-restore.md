# H25: a recovery during a restore disowned the backup's photos

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Photos that arrived after the recovery were called lost, and cleanup deleted them.
- **Cause.** A recovery looked for unnamed shipments once, and only above the floor.
- **Fix.** Cleanup spares a whole shipment with a file that the log lacks. Every recovery takes on such files, whatever their epoch and also on a sound host, and the next sync sends them.
- **Tests.** `recovery-during-restore-orphans-photos`.
- **Cost.** As for D6.

## A second look

The tester of the fixes of moves and recovery, a model, found that cleanup also deleted the packs which arrived after the recovery. A new log now lists the old files that the recovery searched, with their sizes. Cleanup spares any other old file, and the next recovery searches it. That one also rescues a saved sync which an earlier one gave up as unreadable. The tests are `recovery-during-restore-loses-rows` and `recovery-during-restore-gives-up-saved-sync`. The list takes about 15 bytes for each old file.

Searching all old files again would need no list. But the manifest that showed which index file was damaged is gone by then, so a bad bit would be believed.
