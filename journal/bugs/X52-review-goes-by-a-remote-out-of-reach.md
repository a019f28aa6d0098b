# X52: a review went by a remote that was out of reach

**Found by** a tester of the fixes, a model.

**How it showed.** After a sync by a second remote for the home, `review` exited 5 though `origin` worked.

**Cause.** The fix of T23 let the remote that was read last speak for the home, and a review also fetched by it.

**Fix.** A review fetches by the usual remote, which then is the one that was read last.

**Test.** `review-goes-by-a-remote-that-is-out-of-reach`.

**Cost.** None.
