# Z4: a renumbering in a linked file stopped every sync

**Found by** the tester of size and bad links, a model.

**How it showed.** A script changed the keys of two million rows in a linked file. From then on `status` and `sync` ran out of memory on a laptop of 4 GB.

**Cause.** In a long log only updates in place and inserts went straight to the table's tree. Each moved row left two entries in a map, and each deleted row one.

**Fix.** Moves to a free key go straight there too, and so do deletions of unchanged rows. A second tree says where each moved row came from. A moved row that later can't be read must stay at its old key, so the log is then played again, with that row kept in memory. Undoing its move in place was not built, since another row may have taken that key.

**Test.** `renumbering-in-a-linked-file-stops-every-sync`. `TestALongLogMovesAndDeletesAsAShortOneDoes` reads random edits in both ways, and wants the same rows with the same IDs.

**Cost.** The log still takes 24 bytes of memory for each entry. A row that is deleted and inserted again is still held whole, and so is one that changed without a log.
