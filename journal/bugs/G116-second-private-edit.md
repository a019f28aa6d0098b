# G116: a second edit of a private cell clashed with the first

**Found by** the tester of the guards, a model. Ana corrected a phone number that she had typed herself.

**Cause.** Each reading seals the typed value anew, so the refresh took the commit's cell for somebody else's.

**Fix.** The intake's record has a receipt for each cell that it sealed, and a refresh notes no spot for that very cell (`internal/files/linked/receipts.go`). The receipt leaves out what was typed, which could be found by trying.

**Test.** `second-edit-of-a-private-cell-in-a-linked-file-clashes`, and `TestOnlyTheFilesOwnPrivateValueIsEditedUnasked`.

**Cost.** Eight bytes for each such cell. A table that a program has replaced is still asked about.
