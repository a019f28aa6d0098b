# A172, A173 and A178: needless waits that stay

The tester of reverts, a model, found them. A173 and A178 are open. Each came with the fix of a silent loss, which was worse, so those fixes stay. The ways out below were judged from the code, and none was built.

**A172** has [since been mended](A172-clashing-revert-held-its-whole-sync.md).

**A173.** A typo that was put back clashes with a colleague's revert, and holds its sync in the same way. Its commits are just like those of a value that was measured again, which must clash. The cure of A172 doesn't help: the row is as the base has it, so putting it back changes nothing, and the clash stays with the part that should land. It would have to wait by its reason alone, as a level count does.

**A178.** Equal numbers that two people type in a `REAL` clash if both had added to it before. A commit doesn't record whether a value was typed or worked out from the old one. If a later write cancelled the addition, two people who each add and then round would lose one addition, as in [A141](A141-equal-additions-to-a-real-counted-once.md).
