# F46: a server's edit clashed with a sealing

**Found by** the tester of the clients, a model. After a column was made private, an edit of an old cell gave a conflict row whose base and ours were equal.

**Cause.** The last download stays plain, so the sealed cell counted as the office's correction.

**Fix.** `sealBase` gives the base the table's cell, if that holds the base's value. Taking the cells of the commit that sealed them would serve a laptop that is no reader too. It was rejected, since that commit may also hold a correction, which would then be lost.

**Test.** `servers-edit-clashes-with-the-sealing.sh`.

**Cost.** A laptop that is no reader can't rule a correction out, so it still gets the conflict row.
