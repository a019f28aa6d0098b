# E1: commits that followed a failed fsync were lost in a power cut

Simulation seed 550002751 showed it first (I1), and the tester of the disk, a model, repeated it on the real program. After an fsync that failed and a kill, later commits were acknowledged. A power cut then shut the store, or took a commit in silence.

The next writer took the failed batch from the page cache, and its own fsync saved only its own pages. Each append now writes again all that no receipt proves: see [the rule](../bad-disks.md).

`TestNothingIsLostAfterAFailureAndAKill` and both `commit-after-a-failed-fsync-*.sh` show it. It costs 20 bytes in each write, and no sync.
