# M60: equal deletions clash beside a replaced row (open)

The tester of the merge's fixes, a model, found it.

**How it showed.** One commit corrects a row with `REPLACE … SELECT`, and deletes another by hand. A colleague's deletion of that other row waits.

**The cause.** A refill's group has all the rows that its commit added or deleted.

**Not mended.** The same two statements move the deleted row to the other's key. The colleague's deletion would then be lost, and nothing tells the two cases apart. docs/keys.md now says so.

**Test.** `merges/equal-deletions-clash-beside-a-replaced-row`, which is expected to fail.

**The cost.** None.
