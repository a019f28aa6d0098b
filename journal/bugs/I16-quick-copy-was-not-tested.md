# I16: a host that was copied soon after a swap was not tested

The tester of the operator's tools, a model, repeated this known issue. A bucket's files were copied to a server that ignores `If-Match`, at the same address. Two syncs then both won a swap, and a saved row was lost.

A host was tested only if its manifest had been stored over 10 s after the swap that made it. Now a command also compares the marker's stored time with the home's record before its first swap, and tests the host if they differ. The swap then records the new time.

The first idea was to remember when the last manifest that a laptop saw was stored. That fails here, since neither laptop had seen the one that was copied. A server that is replaced without any change of the files' times is still not tested.

`quick-copy-to-a-lax-server-is-not-tested.sh` shows it. On a bucket that is the home it costs one listing for each command that writes. A sync with work on `main` makes that beside its first read. Any other such command waits one more round trip.
