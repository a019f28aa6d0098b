# M48: a new child changes parent if its foreign key is dropped afterwards

The second tester of the merge's fixes found it. It was a model.

**How it showed.** Both sides added a site 3. Ben's site waited, but his sample landed under the office's, since he had dropped the foreign key.

**The cause.** The fix of M33 asked only about the base's parents.

**The fix.** The child's table also clashes whole if both sides added a parent with the same values (`bothAddParent`).

**Tests.** `merges/child-of-a-held-parent-lands-without-its-foreign-key`. It was reported to pass, but it fails on every run at 5b18b2af and later: Ben's site waits, and his sample still lands. So this case is open too, and its cause was not traced.

**The cost.** It clashes even if the two parents are alike, or no child refers to them. Times were not measured.

**Still open.** If the foreign key was both made and dropped since the base, the child still silently ends under another parent (`merges/child-in-a-new-table-changes-parent-without-its-foreign-key`). No fix was tried: it needs the foreign keys of every commit since the base.
