# M14: a new child ended under another parent when its foreign key had changed

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One side pointed a foreign key at another table, or dropped it after renumbering the parents. The other's new child landed under another parent.

**The cause.** References are followed only by the merged foreign keys.

**The fix.** The child's table clashes whole if a side wrote references by a foreign key which the other pointed elsewhere, or dropped while it moved parents (`definitions/references.go`). Dropping one beside parents that stay still merges.

**Tests.** `merges/repointed-foreign-key-misreads-new-child`, `merges/dropped-foreign-key-strands-new-child`, and `identities.story`.

**The cost.** The answer takes one side's whole table.
