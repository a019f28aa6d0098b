# E13: damage to saved rows took unsent work with it

Found by the tester of the disk, a model. A large edit was stored as patches of the leaves of an earlier commit, and the repair built only the head's tables.

If damage remains, the repair now replays the history in memory, and keeps each damaged chunk or base that it meets. Patching only the head's own leaves would not have helped the stores that exist, nor a copied table.
The repair also kept too little of a remote whose notes were damaged: it forgot that the host is encrypted, and what the laptop carried. It now drops only what chunks held.

`damage-to-saved-rows-takes-unsent-edits.sh` shows it. A repair that can't mend everything now takes about as long as `verify --remote`.
