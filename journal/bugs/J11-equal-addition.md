# J11: a COUNTER lost an addition that equalled a colleague's

**Found by** the tester of linked files, a model. A script read 10, a refresh brought Ben's 11, and the script wrote 11. The count stayed 11.

**Cause.** Only cells that had changed were put in doubt.

**Fix.** A trigger for each `COUNTER` logs that an `UPDATE` has set it. Any write of a count that a refresh has replaced is a conflict row (`internal/files/linked/counts.go`). A table that was replaced has had all its counts written. In a file without those triggers, any update of the row counts.

**Test.** `counter-loses-an-equal-addition`, and `TestNoAdditionIsLostUnasked`, which is seeded.

**Cost.** One needless question for each refreshed count that QGIS or a data frame writes back, and one more log entry for each count that is set. A copy by `ogr2ogr` has no list of what was replaced, so an equal count in it still passes.
