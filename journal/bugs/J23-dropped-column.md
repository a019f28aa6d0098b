# J23: a dropped column made QGIS drop its unsaved edits

**Found by** the tester of linked files, a model. The save reported success, and an edit of another column was nowhere.

**Cause.** QGIS saves by a field's old name and place.

**Fix.** A refresh that drops, renames or moves a layer or its columns waits while another program has a `-wal` open beside the GeoPackage (`misleadsEditor`). `link --reloaded` overrides that. I guessed that the `-wal` goes when editing is turned off, but in QGIS 3.22 it stays until the project is closed.

**Test.** `dropped-column-drops-qgis-edits`, `renamed-column-misplaces-a-qgis-edit-in-sqlite` and `TestAnEditUnderANameThatHasPassedIsAskedAboutUntilAReload`.

**Cost.** After such a change the file is behind, and each sync says so, until QGIS closes it. A `.sqlite` file gives no such sign, and is refreshed. If a name passes to another column or table there, edits under it clash until `link --reloaded` (`namesakes.go`). Asking only once was rejected, since QGIS may save twice before it reads the names again.
