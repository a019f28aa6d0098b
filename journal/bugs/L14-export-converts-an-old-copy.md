# L14: `export` converts a copy of an earlier release (open)

**Found by** the tester of the nodes' and the laptop's fixes, a model.

So do `verify --remote` and `review --list`. L5's fix lets a reader skip its cache, but these save records that later commands need, so skipping them would be worse. They would have to save in the copy's own format. No fix was tried.

**Test.** `laptop/export-converts-an-old-copy`, which is expected to fail.
