# M15: two keys became one under a new type

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A key became `REAL` while a colleague added `1.1` and `1.10`. The rows were fused, or every sync of that laptop failed.

**The cause.** The merge checked that keys fit the new type, and not that they stay apart.

**The fix.** The table clashes whole if a changed row would share its key with any other of that side's rows (`keysStayApart`).

**Tests.** `merges/retyped-key-fuses-two-new-rows`, `merges/retyped-key-collision-blocks-sync`, and `identities.story`.

**The cost.** One more pass over a table whose key is retyped. Not measured.
