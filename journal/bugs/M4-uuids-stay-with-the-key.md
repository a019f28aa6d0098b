# M4: a new column's UUIDs stayed with the key

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One side added a column of made-up UUIDs. The other swapped two keys, used a key again, or rebuilt a table without a key. Rows exchanged their UUIDs, or got new ones.

**The cause.** A side that lacks such a column gets values that are drawn from each row's key. Only rows that had come to a free key were then followed by identity.

**The fix.** Every key that such a side disturbs is tracked, hidden ones too (`trackLateRows`).

**Tests.** `merges/swapped-keys-exchange-new-uuids`, `merges/reused-key-inherits-new-uuid`, `merges/keyless-rebuild-replaces-new-uuids`, `merges/two-rows-get-one-made-up-uuid`, and `identities.story`.

**The cost.** Each moved row is held in memory in such a merge. Not measured.
