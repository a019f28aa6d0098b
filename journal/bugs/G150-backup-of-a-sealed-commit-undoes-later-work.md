# G150

A sync seals a late value, which gives its commit a new hash. The office corrects that work. A backup of the laptop's folder then syncs, and must not undo the corrections.

A tester of the fixes, a model, found it before any release. It came from [a fix of Cav57](Cav57-late-values-sent-in-the-clear.md), which has been taken out. Its test is `backup-of-a-sealed-commit-undoes-later-work`.
