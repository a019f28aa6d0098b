# L3: damage to an uncommitted definition locked sound commits in

**Found by** the first pass of testing, a model. `restore`, `export`, `push` and `sync` all failed.

**Cause.** Every command loads the working set first, and so did the one that drops it.

**Fix.** That failure has an error of its own, whose advice is `verify --repair` and then `restore`. A plain `restore` drops the changes without reading them. We did not let the repair drop them, since the user must choose that.

**Test.** `laptop/damaged-uncommitted-edit-locks-in-commits`.

**Cost.** None.
