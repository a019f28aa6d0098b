# H67: rejected rescued work landed if its author first synced another branch

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** Ben's push to `main` was cut short, and after a recovery the curator rejected his rescued commit. He synced `north` and then `main`. The row landed, and he was not told.
- **Cause.** Since the fix of H64 the sender brings such a rejection, but only in a sync that has caught up first. The usual sync uploads at once.
- **Fix.** A sync catches up first if the refs that it last fetched have rescued work that waits, or a rejection of any.
- **Tests.** `rejected-rescued-work-lands-after-a-sync-of-another-branch`.
- **Cost.** On such a host every sync fetches before it uploads, and the ref of a rejection stays. The time was not measured.

At first a laptop still missed the rejection if a second `remote recover` had rescued the work since its last fetch, since that makes no new log. So on a recovered host a sync of `main` now also catches up first if any of its commits may have left the laptop before. `work-rescued-by-a-second-recovery-lands-though-rejected` shows that.
