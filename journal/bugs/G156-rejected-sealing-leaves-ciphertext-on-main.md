# G156

A curator's sealing of a column waits for review, and is then rejected. A member's value that was synced meanwhile must be on main as she wrote it, or wait.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `rejected-sealing-leaves-ciphertext-on-main`.
