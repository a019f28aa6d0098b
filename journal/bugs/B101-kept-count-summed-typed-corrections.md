# B101: a kept count summed two typed corrections

- **Found by** the tester of the core under faults, a model.
- **How it showed.** Ana and Cy each corrected 10 to 4, and deleted the weir. When it was kept, its count's conflict row offered -2.
- **Cause.** B60's fix summed every later deletion's change into the deleter's side, typed or not.
- **Fix.** The later count is merged with the deleter's side by the usual rules, and failing that with the keeper's (`kept_clash.go`). A value that merges with neither is named as overruled. So is the third value of a plain cell, which went unshown before.
- **Tests.** `kept-count-adds-up-two-typed-corrections` and `kept-count-shows-each-deleters-work`.
- **Cost.** Each answer that keeps a row works that row out once more. A conflict row still has only two sides, so a curator who wants a third value types it.
