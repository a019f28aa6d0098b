# Y94: equal deletions waited beside a table of totals

- **Found by** a tester of the fixes, a model.
- **How it showed.** Two people deleted one count, and the second waited because a total had its species.
- **Cause.** One shared value made any new row a possible altered copy.
- **Fix.** A table that lacks some of the columns has altered copies only if the original has lost at least as many rows as it has got. Asking that one commit copy and change the row was tried first, and missed a move in two commits.
- **Tests.** `equal-deletions-wait-beside-a-table-of-totals` and `deleted-row-lives-on-in-a-narrower-archive`.
- **Cost.** Equal deletions still wait once a side has deleted as many rows as there are totals (Y111).
