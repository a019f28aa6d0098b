# G151

A side branch starts at an unsent commit that has a REAL. The sync of main seals that on both. The branch's sum must be right or refused.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `late-sealing-spoils-a-sum-on-another-branch`.
