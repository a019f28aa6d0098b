# G47: a curator's merge was held once it was on the stick

**Found by** the tester of the fixes of the guards, a model. She merged the stick, synced with it, and then synced with the home, which held what she had accepted.

It is a case of [G41](G41-curators-merge-from-a-stick-was-held.md) that its fix missed. That fix is undone, so G41's own tests show the bug. This case's script was left out, since its control needed the fix.
