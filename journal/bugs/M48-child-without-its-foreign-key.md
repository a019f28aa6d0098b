# M48: a new child changed parent if its foreign key was dropped afterwards

The second tester of the merge's fixes found it. It was a model.

**How it showed.** Both sides added a site 3. Ben's site waited, but his sample landed under the office's, since he had dropped the foreign key. A sample in a new table likewise went to another site after a swap.

**The cause.** The fix of M33 went through only the base's foreign keys. And it asked for the child's table to be taken whole, which is no clash if the other side left that table alone. A move of a parent then made a family all the same, but a new parent did not.

**The fix.** The merge goes through every foreign key that a side has had since the base and no longer has. If its references may be misread, the child and the parent clash as a family at once (`definitions/references_dropped.go`). Two new parents that are alike are no reason.

**Tests.** `merges/child-of-a-held-parent-lands-without-its-foreign-key`, `merges/child-in-a-new-table-changes-parent-without-its-foreign-key`, and two stories in `refills.story`.

**The cost.** Both tables clash whole, even if no child refers to the parents in question. A merge reads each catalog that a side has had. Not measured.

**What failed.** The first fix added the test for two new parents but still took the table whole, so it changed nothing. It was reported to pass.
