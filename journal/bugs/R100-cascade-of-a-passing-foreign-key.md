# R100: a cascade landed without its cause if one sync both added and dropped its foreign key

**Found by** the tester of the fixes of the merge and the review, a model. 0.3.0 has it too.

**How it showed.** Ben added a foreign key with `ON DELETE CASCADE`, deleted the weir, and dropped the key again. The weir's deletion was held and rejected, but its sample was gone from `main`.

**Cause.** `split/unlinked.go` looked only at the foreign keys of the base. This one was at neither end of the backlog.

**Fix.** It now looks at those of each commit too. A key that comes and goes within one commit is in no catalog, so a commit records each foreign key that acted on a deletion, with tag 75 (`history/cascades.go`).

**What remains.** A commit of an earlier release has no such record. If it adds the key, deletes and drops the key, nothing in it shows the cause, and the children stay deleted after a rejection. `merges/cascade-of-a-passing-foreign-key-of-an-old-release-lands` shows it, and is open.

**Tests.** `merges/cascade-of-a-passing-foreign-key-lands-without-its-cause` and `merges/cascade-waits-though-its-foreign-key-came-and-went`.

**Cost.** Format 4 has one more tag, and a commit one short field for each foreign key that acted. Every deletion from such a child's table waits with anything that waits in the parent's. So does every edit, if a key with `SET NULL` or `SET DEFAULT` came and went within one commit.
