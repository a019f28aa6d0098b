# A10: `ours` for two inserts put their counts under our visit, unnamed

The tester of the merge, a model, found it.

**How it showed.** Two visits had one number. The one conflict row was about `site`, and the marsh's midges landed at the ford.

**The cause.** The children of a joined row are in no conflict row, and don't change.

**The fix.** It is one of the bugs that [nothing goes unshown](../nothing-goes-unshown.md) ends. `conflicts` and `resolve` name the children of the side whose cell loses. `both` with a new key parts the rows, as before.

**Tests.** `ours-puts-their-counts-under-our-visit`.

**The cost.** `conflicts` tries both answers in more lists.
