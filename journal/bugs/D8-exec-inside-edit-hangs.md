# D8: `db.Exec` inside `db.Edit` hung

**Found by** the tester who followed others' leads, a model. Inside a transaction the same call fails after 3 s.

**Cause.** Only a transaction told the program's other writers that it was idle.

**Fix.** `Edit` does so too, between the calls of its `Editor`.

**Test.** `leads/exec-inside-edit-hangs`.

**Cost.** Another goroutine's write fails with `ErrBusy` if an `Edit` changes nothing for 3 s.
