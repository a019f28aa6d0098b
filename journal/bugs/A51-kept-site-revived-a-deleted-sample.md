# A51: a kept site revived a sample that a colleague had deleted

The tester of field stories, a model, found it.

**How it showed.** Cy deleted a wrong sample. Ann hadn't heard, and deleted its site. Taking Bob's edit of the site brought the sample back. A reference that Cy had emptied was filled again in the same way.

**The cause.** The two deletions had merged, and no version showed that the sample went twice.

**The fix.** Before a child comes back, `isTakenBeside` looks in the commits of all sides that the deleter hadn't heard of. If one took the child for its own sake, and nothing has undone that, it stands. See [the rule](../as-if-never-deleted.md).

The first try took a deletion for undone if any later commit had the row. Seeded stories showed that every commit does while the deletion is held, so the commit must now bring the row back itself.

**Tests.** `kept-site-revives-a-colleagues-deleted-sample`, `TestAKeptSiteIsAsIfNeverDeleted`, and the model.

**The cost.** An answer reads the child table's deleting commits since the deletion, once for each deletion. Under `SET NULL` it reads those that edit too.
