# H1: a refused sync, tried again, mixed two surveys

- **Found by** the first pass of testing, a model.
- **How it showed.** After a fetch, a slow first download or a refused push, a sync with another survey's host went through.
- **Cause.** The check ran only while the laptop knew nothing of the host.
- **Fix.** Every sync and push checks that the host shares a commit with its work, before it uploads anything. What a laptop remembers of a host that shares none is not used by the next command, so nothing is put back or recovered from it.
- **Tests.** The four scripts whose names end in `mixes-two-surveys`, and `wrong-stick-gets-a-pack`.
- **Cost.** One search for a common commit in each command, not measured. A first push to a host now fetches it. A sync used to upload while it read the manifest, which left its pack on a stick that had been swapped. It now waits for the manifest, so saving work that needs a pack takes one more round trip.

A survey's lasting identity is thus its first commit. A host's identity would not do, since every stick has its own, and `pull` may merge two surveys on purpose.
