# I47: a refresh ran ten seconds past `--timeout`

**Found by** the project's own list of known issues.

**How it showed.** `sync --timeout 1s` went on writing a large linked file for up to 10 s more.

**Cause.** A refresh that met the deadline began again with 10 s of its own, for each file.

**Fix.** All refreshes of a command share half a second past its deadline, and none begins again. A file that needs more stays as it was, and the command says that the time ran out.

**Test.** `refresh-runs-past-the-timeout`.

**Cost.** Such a file is behind until a command has enough time for it.
