# R89: a new row was taken for one whose deletion was turned down

It was found by playing [R84](R83-work-on-a-rejected-new-row.md) with each way of holding work and turning it down.

**How it showed.** Ben's deletion of the weir is rejected. Cy had it from a stick, and gives the key to the spring. The review asked about the two cell by cell, as it does about two inserts of one key. Whatever the answers, one row remained, with the samples of both.

**The cause.** The merge's base lacks the row, so the weir looked like a plain insert.

**The fix** is in `moves/spared.go`. Two unlike rows under a key that the base lacks are a tangle if all of this holds:

- One side has held, rejected or answered about work that deleted the key, and none of its commits has inserted a row there.
- The other side has inserted one, and not by a revert or a restore, which may bring the weir itself back.

**What I rejected.** The first idea was a tangle whenever one side has no plain insert. But uncommitted work has none, and neither has a table whose key has changed, so ordinary inserts of one key would have tangled.

**Tests.** `reviews/new-row-is-taken-for-one-whose-deletion-was-turned-down` and `reviews/new-row-is-kept-apart-however-the-deletion-was-turned-down`.

**Cost.** A merge in which both sides added unlike rows under one key reads the holds and decisions since its base. That was not measured. If Cy types the weir in again with another value, that is now a tangle too.
