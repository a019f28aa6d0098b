# Q11: a sync that opened a merge exited 1

**Found by** the tester of SQL and the clients, a model.

**How it showed.** On a side branch, a colleague's rows came into the tables and a conflict row opened, while the exit code said that nothing had changed.

**Cause.** The command dropped the error's kind, since 3 would say that the work is saved.

**Fix.** It exits 8 if it has changed the database.

**Test.** `sync-that-opens-a-merge-exits-1`.

**Cost.** A script that looked for exit 1 there must look for 8.
