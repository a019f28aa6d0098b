# A172, A173 and A178: needless waits that stay

The tester of reverts, a model, found them. They are open. Each came with the fix of a silent loss, which was worse, so those fixes stay. The ways out below were judged from the code, and none was built.

**A172.** A revert's clash with a colleague's equal value holds its whole sync. The clash comes from an unknown cell in the base, and a split never puts such a row back. Without the mark, [A111](A111-offline-revert-undid-an-equal-correction.md) returns. A cure must put the real row back, and make sure that every later review finds the clash again.

**A173.** A typo that was put back clashes with a colleague's revert, and holds its sync in the same way. Its commits are just like those of a value that was measured again, which must clash. Only the cure of A172 would help.

**A178.** Equal numbers that two people type in a `REAL` clash if both had added to it before. A commit doesn't record whether a value was typed or worked out from the old one. If a later write cancelled the addition, two people who each add and then round would lose one addition, as in [A141](A141-equal-additions-to-a-real-counted-once.md).
