# G45: a rename beside a held view holds a whole sync

**Found by** the tester of the fixes of the guards, a model. If you rename a column that a colleague's held view uses, all of your sync waits.

**Cause.** `definitionsIn` in `split/definitions.go` went by the text of a view or a `CHECK`, which a rename rewrites. It came with G36's fix.

**Fix.** A view that only follows a rename has not changed, and a `CHECK` goes by its columns' IDs.

**Test.** `guards/rename-beside-a-held-view-holds-whole-sync`.

**Cost.** Not measured.
