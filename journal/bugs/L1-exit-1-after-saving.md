# L1: commands saved their change and then exited 1

**Found by** the first pass of testing, a model. A script whose log was on a full disk added 3, got exit 1, tried again, and counted twice. A failed last fsync of the store's folder did the same.

**Cause.** Every error without a code of its own was exit 1, whenever it came.

**Fix.** There is a new exit code, 8, for a failure after the work. The repository notes when it has saved a change to the tables, a branch or a merge, and any later error of that command is late, so
Ctrl-C and a failed read are covered too. So is a failure to print any command's report, and an update that the store has shown to others but could not confirm.
Exit 0 with a warning was the other choice, but a script that reads `--json` would then go on with no object. `sync -m` keeps its codes: its commit stays, and repeating it doubles nothing.

**Test.** `laptop/exit-1-after-the-change-was-saved` and `laptop/exit-1-after-the-last-fsync-fails`.

**Cost.** Scripts have one more code to know.
