# J11: a COUNTER lost an addition that equalled a colleague's

**Found by** the tester of linked files, a model. A script read 10, a refresh brought Ben's 11, and the script wrote 11. The count stayed 11.

**Cause.** Only cells that had changed were put in doubt.

**Fix.** A trigger for each `COUNTER` logs that an `UPDATE` has set it. Any write of a count that a refresh has replaced is a conflict row (`internal/files/linked/counts.go`). A table that was replaced has had all its counts written. In a file without those triggers, any update of the row counts.

A copy by `ogr2ogr` has neither the log nor the list of what was replaced. So in a GeoPackage the trigger also lists such rows in `trail_link`, which is copied. Having the GIS copy the list of what was replaced was rejected, since every count that had ever been refreshed would then clash in every copy. A write that no trigger sees, in a file that is then copied so, still passes. That is J67, which `copy-of-a-replaced-table-loses-an-equal-addition` shows. It ended when [the GIS came to copy that list after all](../linked-files-wait.md).

**Test.** `counter-loses-an-equal-addition`, `copy-by-ogr2ogr-loses-an-equal-addition`, and `TestNoAdditionIsLostUnasked`, which is seeded.

**Cost.** One needless question for each refreshed count that QGIS or a data frame writes back, and one more log entry for each count that is set. In a copy by `ogr2ogr`, each count that was written back unchanged is asked about.
