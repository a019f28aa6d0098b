# R33: the cascade of a replaced row landed while the row waited

The tester of the fixes of holds, a model, found it. Ben corrected a locked site with `INSERT OR REPLACE`. The site waited, the deletion of its samples landed, and a rejection left the site without them.

A row that one commit deletes and enters again is stored as an edit, and a held edit that kept its key tied no children to it.

No commit says whether a cascade ran, so the split now goes by what one would leave. A held edit holds the children of that row which were deleted under `ON DELETE CASCADE`, emptied under `SET NULL`, or moved under `SET DEFAULT`. Recording a replacement as a move was considered and dropped: a colleague's edit of the row would then clash as if it had been deleted.

`rejected-replacement-keeps-its-cascade` and `rejected-replacement-leaves-children-null` in `testdata/faults/reviews` show it. The cost is that a child which was deleted by hand waits with a held edit of its parent, which R48 narrows. Time was not measured.

A parent that is entered again unchanged is no change, and nothing of it waits. The deletion of its children then lands, as it would in a sync with no held row.

A later tester, a model, showed that a grandchild's deletion landed if the row between was entered again. Only changed rows laid claims, so the tie stopped there. A row that looks cascaded now has its parents looked up in the base, as far as cascades lead, and waits with a held edit of any of them. `rejected-replacement-keeps-loss-of-grandchildren` and `rejected-replacement-keeps-loss-far-below` show it. That takes a look-up for each such row and level, which was not measured. A row that was deleted by hand, in the commit that edits a held row above it, waits too.
