# B51: a join beside other syncs left its invitation unused

**Found by** the tester of the core under faults, a model.

**How it showed.** `join` exited 0, and a second laptop could still join with the file.

**Cause.** [Cav18's fix](Cav18-used-invitation-admitted-its-finder.md) pushed the row, which needs `main` to stand still, and gave up after 20 tries.

**Fix.** After three lost races the row is committed and synced. It is not done so at first, since a key that can only read could never send that commit.

**Test.** `join-beside-other-syncs-leaves-its-invitation-unused`.

**Cost.** A join in a busy survey makes a sync, in place of up to 17 more pushes.
