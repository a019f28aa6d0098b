# G158

A curator's sealing of a REAL column waits for review. A member who has fetched that, and has an earlier value there, must still be able to save her work.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `waiting-sealing-stops-a-members-sync`.
