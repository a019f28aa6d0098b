# N10: a replica was a second home

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** A sync with a replica said `home: true`.
- **Cause.** Only a file's time told the two apart, and replication keeps it.
- **Fix.** A bucket of another name or prefix is never the home.
- **Tests.** `replica-bucket-is-called-home`, on a mock.
- **Cost.** None.

A replica with the same name and times on another server can't be told from a second endpoint of the home. Nothing that a laptop can read differs.

## A replica that says so

"Nothing that a laptop can read differs" was true only of our mock. S3 replication marks each copy with `X-Amz-Replication-Status: REPLICA`. A laptop at a new address now reads the home's marker, which costs one request, and takes a marked one for a copy.

Two MinIO 2025-01-20 servers with site replication bore that out. The second took work as the home before the change, and is refused after it. Another name of the first server still works. `marked-replica-is-called-home` plays that on the mock.

## A replica that is not marked

The tester of the fixes of moves and recovery, a model, found this. `replica-under-same-name-is-called-home` shows the case above.

No rule can be right for both. Take a laptop that reaches one server, and not the address at which the home was named. Whether that server is the home or such a replica, it gives the same answer to every request, the laptop's own writes included. So the laptop calls both the home, or neither.

- Calling neither the home until somebody confirms would stop every laptop that uses another node, a proxy or another name of the real server. hosts.md promises that those work.
- Writing a file at the new address and looking for it at the recorded one helps only while both are in reach, and a replica is used when they are not. It would also send the laptop's key to a server that only the manifest names.

The first of those was chosen in the end: [the home's addresses are named](../named-home.md). A laptop no longer reads the mark, since it takes no unnamed address for the home.
