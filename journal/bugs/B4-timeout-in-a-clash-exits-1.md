# B4: a timeout in a side branch's clash exited 1

**Found by** the tester of the core under faults, a model.

**How it showed.** `sync --timeout` exited 1 in place of 5, now and then in CI's storms (I38).

**Cause.** Only the steps before the exchange turned a deadline into "unreachable". Opening the merge, which comes after it, did not.

**Fix.** Both go through `beforeSaving`. I did not convert every deadline at the end of the sync: exit 5 promises that nothing was saved, which only the exchange itself can tell.

**Test.** `timeout-in-a-side-branchs-clash-exits-1`.

**Cost.** None.
