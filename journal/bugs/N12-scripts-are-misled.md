# N12: exit 3 without `saved`, and whole objects from failed commands

**Found by** the tester of clients and connectors, a model. `sync -m` exited 3 while conflict rows remained, and had saved nothing. `push` and `files fetch` printed an object and then failed.

**Cause.** `sync` passed on the error of its commit, whose code means something else for a sync. The other two reported their part before they looked at `--json`.

**Fix.** That sync exits 1, as it does without `-m`. The other two print no object when they fail. One line of the command line's tests expected the 3, and now expects 1.

**Test.** `clients/unsaved-sync-exits-3` and `clients/failed-commands-print-results`.

**Cost.** A script that took 3 from `sync -m` for open conflicts must ask `status`.
