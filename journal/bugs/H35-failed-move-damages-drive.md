# H35: a failed move made the drive look damaged

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** `verify --remote` and `files list` called the home's photos lost.
- **Cause.** A move writes the files that have yet to come in the new host's log before it names that host, and they counted at once.
- **Fix.** A check ignores them while the host has only borrowed the home's identity. A laptop ignores them on a carrier.
- **Tests.** `failed-move-makes-stick-damaged`.
- **Cost.** None.
