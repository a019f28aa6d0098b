# J51: a row that left a part under a new key left its added cells in the file

**Found by** a tester of the fixes, a model. One commit moved a site to another watershed and changed its code. Its gate code stayed in `trail_parked`.

**Cause.** The fix of J12 looked for the row in the survey by its old key alone, and took it for deleted.

**Fix.** It is then sought by its ID.

**Test.** `recoded-row-leaves-its-added-cells-in-a-part`.

**Cost.** A refresh that parks rows of a part reads that table of the survey once.
