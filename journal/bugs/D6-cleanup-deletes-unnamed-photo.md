# D6: cleanup deleted a saved photo after the manifest was put back

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** The photo was gone, though a recovery would have kept it.
- **Cause.** A whole shipment that the log didn't name counted as abandoned.
- **Fix.** Cleanup spares a whole shipment with a file that the log lacks. Every recovery takes on such files, whatever their epoch and also on a sound host, and the next sync sends them.
- **Tests.** `cleanup-after-rolled-back-manifest-deletes-photo`.
- **Cost.** A whole upload whose laptop never syncs again stays on the host.
