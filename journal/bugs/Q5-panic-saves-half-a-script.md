# Q5: after a panic in a callback, the next call saved half a script

**Found by** the tester of SQL and the clients, a model.

**How it showed.** A program recovered from a panic in the function that reads a session's rows. Its next `SELECT 1` saved the first half of a transfer.

**Cause.** `Session.run` undid a call only if that returned an error.

**Fix.** A deferred function ends every call, and takes it for failed unless it got to its end.

**Test.** `panic-in-a-sessions-callback-saves-half-a-script` and `TestAPanicInASessionsCallbackSavesNothing`.

**Cost.** None.
