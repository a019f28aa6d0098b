# H25: a recovery during a restore disowned the backup's photos

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Photos that arrived after the recovery were called lost, and cleanup deleted them.
- **Cause.** A recovery looked for unnamed shipments once, and only above the floor.
- **Fix.** Cleanup spares a whole shipment with a file that the log lacks. Every recovery takes on such files, whatever their epoch and also on a sound host, and the next sync sends them.
- **Tests.** `recovery-during-restore-orphans-photos`.
- **Cost.** As for D6.

Packs that arrive after such a recovery are not looked at again. So rows that only the backup has need the backup to be restored once more.

## Still open

The tester of the fixes of moves and recovery, a model, found this. `recovery-during-restore-loses-rows` fails: cleanup deletes the packs that arrived after the recovery.
