# G45: a rename beside a held view holds a whole sync (open)

**Found by** the tester of the fixes of the guards, a model. If you rename a column that a colleague's held view uses, all of your sync waits.

**Cause.** `definitionsIn` in `split/definitions.go` goes by a view's SQL, which a rename rewrites. It came with G36's fix, which we kept, since that bug withdrew held work in silence.

No fix was tried.

**Test.** `guards/rename-beside-a-held-view-holds-whole-sync`, which is expected to fail.
