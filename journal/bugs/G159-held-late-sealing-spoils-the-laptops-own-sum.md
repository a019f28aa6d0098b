# G159

A sync seals a late REAL, and is held whole for another clash. The laptop's main stays behind, and its sum must be right or refused.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `held-late-sealing-spoils-the-laptops-own-sum`.
