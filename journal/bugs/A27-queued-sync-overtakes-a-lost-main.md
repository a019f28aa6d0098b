# A27: a queued sync overtook a large lost main

**Found by** the developer of the checks, a model, in a long storm.

**How it showed.** After a restore whose backup had a sync in its queue, all work since the backup waited for a curator.

**Cause.** The lost `main` was put back as a large entry, which small ones pass.

**Fix.** Work that a home has judged is never a large entry.

**Test.** `queued-sync-overtakes-a-large-lost-main`.

**Cost.** Other syncs wait while it is put back.
