# Q10: a write from a session's callback waited for ever

**Found by** the tester of SQL and the clients, a model.

**How it showed.** `DB.Exec` from the function that reads `RETURNING` rows, or from `Confirm`, never returned.

**Cause.** A second writer gives up only on one that is idle, and a session counted as at work for its whole call.

**Fix.** A session is idle while the caller's function runs, except when that asks for the next row. So a slow query still makes others wait, and a write from the function fails with `ErrBusy`.

**Test.** `write-in-a-sessions-callback-hangs` and `TestAWriteFromASessionsCallbackFails`.

**Cost.** In a script that writes, each row that is read notes the time. Another writer of the same program gives up on a `Confirm` that takes over 3 s.
