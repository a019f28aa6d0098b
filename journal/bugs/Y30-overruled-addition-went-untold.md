# Y30: an overruled addition was never told

The tester of short stories, a model, found it.

**How it showed.** Ana and then Cy added to a count, and the curator took the number that Ben typed. Only Cy was told.

**The cause.** A conflict row has one author for each side. The consequences, which tell everybody else, were sought only after an answer about more than a cell.

**The fix.** They are also sought after an answer that replaces our count. Where `ours` or `add` has kept every addition, the earlier authors are told nothing.

**Tests.** `overruled-addition-is-never-told`, and `TestEveryoneWhoseAdditionIsOverruledIsToldOnce`.

**The cost.** The commit of such an answer reads the commits that wrote the row since the base.
