# G46: a row that moves to a freed key holds a whole sync (open)

**Found by** the tester of the fixes of the guards, a model. If you move a row to a key that a colleague's held renumbering has freed, all of your sync waits.

**Cause.** From reading, `leastKey` in `split/writes.go` gives both rows one identity, and only a new row is excused. It came with G2's fix, and G37's misses it.

No fix was tried. It needs each row's identity to be followed commit by commit, and a mistake there would let a member withdraw held work in silence.

**Test.** `guards/row-moved-to-a-freed-key-holds-whole-sync`, which is expected to fail.
