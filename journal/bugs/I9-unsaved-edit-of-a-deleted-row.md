# I9: a sync that deletes a row drops its unsaved edit in QGIS

It is mended for a GeoPackage, by [the wait that was first undone](../linked-files-wait.md). The tester of linked files, a model, repeated it in QGIS 3.22 (`sync-drops-an-unsaved-edit-in-qgis`).

**Cause.** To save, QGIS reads the feature first. If that is gone, it logs an error, writes nothing, and reports success. So no trigger can catch the edit or fail the save, and the row must still be there.

**Tried.** A refresh that deletes rows waited while a `-wal` was open beside the GeoPackage. The script then passed, with a conflict row. But with two layers open, the `-wal` stays after the save, after editing is turned off and after a reload, until the project is closed. Even a descriptor that is open for writing is there after a reload. The locks are the same before and after a save. In a second trial, with just one of two layers edited, the descriptor did turn read-only at each save. But that was read from Linux's `/proc`, and the two trials disagree. So no sure sign was found that tells unsaved edits from none. After one edit, any colleague's deletion would have stopped all refreshes for the rest of the day, also for those who save before they sync. That was undone for deletions, and kept for [changed columns](J23-dropped-column.md), which are rare.

**Not built.** The refresh could go on, and leave just the deleted rows in the file, as log entries that count as taken. An edit of one would then clash. But QGIS would show and sum deleted rows all day, and a row whose key has passed to another could not stay.
