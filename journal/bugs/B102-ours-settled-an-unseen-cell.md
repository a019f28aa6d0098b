# B102: `resolve --ours` settled a cell that nobody had seen

- **Found by** the tester of the core under faults, a model.
- **How it showed.** Ben pulled, and kept the weir. The same command settled its count for his 155, which held a reverted 140.
- **Cause.** `--ours` went on until no conflict row was left.
- **Fix.** In a pull it leaves open the cells and rows that its own answers bring up. In other merges it names the cells' values that it overrules so.
- **What failed.** The first try left such rows open in every merge but a review. The merge's tests demand that `--ours` finishes a merge by hand, so that stays.
- **Tests.** `site-kept-in-a-pull-has-a-reverted-addition` and `ours-in-a-review-names-the-kept-cell-that-it-overrules`.
- **Cost.** A pull may need a second `resolve`.
