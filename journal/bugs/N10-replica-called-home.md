# N10: a replica was a second home

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** A sync with a replica said `home: true`.
- **Cause.** Only a file's time told the two apart, and replication keeps it.
- **Fix.** A bucket of another name or prefix is never the home.
- **Tests.** `replica-bucket-is-called-home`, on a mock.
- **Cost.** None.

A replica with the same name and times on another server can't be told from a second endpoint of the home. Nothing that a laptop can read differs.

## Still open

The tester of the fixes of moves and recovery, a model, found this. `replica-under-same-name-is-called-home` fails, and shows the case above.
