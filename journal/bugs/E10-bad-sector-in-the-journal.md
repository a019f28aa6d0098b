# E10: a bad sector in the journal stopped the repair

Found by the tester of the disk, a model. Only wrong bytes counted as damage, so EIO ended every command, though the mirror was whole.

A read error is damage now: see [the rule](../bad-disks.md). `bad-sector-in-the-journal-is-not-mended.sh` shows it. A read that fails is tried four times in all.
