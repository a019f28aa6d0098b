# G8: a link on a stick made `sync` write and delete outside it

**Found by** the first pass of testing, a model. `.work` or `packs` on a stick was a link to a folder of the laptop's owner.

**Cause.** The folder back end joined names to its path, and followed whatever was there.

**Fix.** Every call refuses a name that has a link on its way, and a listing refuses one that it meets. `os.Root` would also guard against a link that is made during the call, but the back end writes through `disk.FS`, which the simulation replaces, and nobody else writes to a stick that is plugged in.

**Test.** `guards/link-on-stick-deletes-outside`, `guards/link-on-stick-writes-outside` and `TestLinksAreNeverFollowed`.

**Cost.** A few `lstat` calls for each request, not measured. A host whose `files` was a link to a larger disk must mount that disk there.
