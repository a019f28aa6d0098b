# T24: a move to a copy was called a loss

Found by the tester of the core under faults, a model. The copy kept the home's identity, but its log parted from the home's. A laptop that had seen more of the old log was told after `remote set` that the host had lost changes.

The move now ends by giving such a copy a new identity, as a recovery does. To do that before the naming would need proof that the two are different hosts, which the new marker gives afterwards. Laptops know the change for a move, so a deleted branch doesn't come back.

`move-to-an-older-copy-is-called-a-loss.sh` and `move-to-a-copy-without-a-photo-is-called-a-loss.sh` show it. It costs one swap, and each laptop reads the log again, as after any other move.
