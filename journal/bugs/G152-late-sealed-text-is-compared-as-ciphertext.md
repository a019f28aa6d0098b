# G152

A sync of an older side branch seals a late text. SQL there must find that value or refuse, as it does for any sealed cell.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `late-sealed-text-is-compared-as-ciphertext`.
