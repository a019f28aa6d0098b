# G160

A table is exported at an unsent commit, which the sync then writes again. The office must be able to take that file's edits.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `late-sealing-orphans-an-export`.
