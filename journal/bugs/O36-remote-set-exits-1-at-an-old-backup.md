# O36: `remote set` exited 1 at the address of an old backup

**Found by** the tester of the operator's tools, a model. It is [L17](L17-remote-set-exits-1-after-the-change.md), which has the cause, the fix and the test.
