# B57: a kept site lost a held addition if its keeper had seen the hold

The tester of the core under faults, a model, found it.

**How it showed.** Ana added 3 and deleted the weir, which waited. Ben synced, she deleted it again, and the office kept it for Ben. Her 3 were gone.

**The cause.** The fix of [B18](B18-kept-site-lost-a-held-addition.md) only covered a keeper who had not seen the hold. Otherwise the held deletion seemed to be replaced by the later one.

**The fix.** Any held deletion takes effect in the commit that writes it again. Deletions that wait together are compared by their own commits. A first try compared them by their one hold, and lost one of two.

**Tests.** `kept-site-loses-a-held-addition-if-its-keeper-saw-the-hold` and `TestAKeptSiteIsAsIfNeverDeletedAcrossSyncs`.

**The cost.** None was seen.
