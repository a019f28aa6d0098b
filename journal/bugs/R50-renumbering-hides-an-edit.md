# R50. A renumbering hid an edit that made two rows alike

**Found by** the tester of the last fixes, a model.

One statement renumbered two pits and gave one the other's depth. Their default then replaced that depth. It came with a fix of [R45](R45-answer-taken-for-an-edit.md), which has the cause, the fix, the tests and the cost.
