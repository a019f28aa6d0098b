# J12: a switch of branch and back emptied an added field

**Found by** the tester of linked files, a model. The rows that the other branch lacked came back without their cells in that field, and with another `fid`.

**Cause.** A refresh deleted a row with all that only the file knew of it.

**Fix.** Those cells are parked in `trail_parked` under a salted hash of the row's ID, and given back when that row returns (`internal/files/linked/parked.go`). That is done around every job, so it also holds for a table that is made again. A row that leaves a part for the rest of the survey is not parked, since an added label may repeat its name. Parked cells follow a field that a refresh renames, which the first try missed.

**Test.** `switch-and-back-empties-an-added-field`, `parked-cell-is-lost-if-its-field-is-renamed`, and `parked_test.go` in `internal/laptop/linking`.

**Cost.** A GeoPackage keeps one small row for each feature that a refresh has deleted. Reverting the deletion of 100,000 features with a spatial index takes 15 s of CPU, where it took 2.4 s.
