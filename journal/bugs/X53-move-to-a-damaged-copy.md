# X53: a move to a copy that lacked a pack closed the sound home

**Found by** a tester of the fixes, a model.

**How it showed.** The move exited 0, and clones then failed.

**Cause.** A move sends only the refs that the new host lacks, and trusted its manifest for the rest.

**Fix.** A move checks the new host as `verify --remote` does, before it closes the old one.

**Test.** `move-to-a-copy-that-lacks-a-pack-closes-the-home`.

**Cost.** A move reads the whole new host once.
