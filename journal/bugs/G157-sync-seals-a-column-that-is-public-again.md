# G157

A laptop fetches the sealing of a column, which the office then reverts. Its next sync must not put ciphertext in the public column.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `sync-seals-a-column-that-is-public-again`.
