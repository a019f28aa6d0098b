# M24: a swap of keys clashed with a dropped column

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** One side dropped a column, and the other swapped two keys. That clashed, though nobody wrote in the column.

**The cause.** Rows were compared by key, so each looked rewritten.

**The fix.** Each moved row is compared with its old self (`anyEdit`). That also finds a write which the swap hid.

**Tests.** `merges/swapped-keys-clash-with-a-dropped-column`, and `identities.story`.

**The cost.** Not measured.
