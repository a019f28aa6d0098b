# Y143: equal deletions wait beside totals from a join (open)

- **Found by** a tester of the fixes, a model.
- **How it showed.** Two people deleted one count. The second waited, since the first had also made totals by a join, or in the deleting commit.
- **Cause.** Since Y122, a table with more new rows than the original has lost is taken for totals only if its commits read no other table and deleted nothing.
- **Why it is open.** Taking those two conditions out lets the deletions land. But two stories in `copies.story` then fail, in which a deleted row lives on unasked in an archive. That is worse. A commit records which tables a query read, but not whether it was a join or a union. Leaving out the totals that came after the deletion was not built, since an archive may be filled later from an export or a staging table. See also [Y111](Y111-equal-deletions-wait-beside-as-few-totals.md).
- **Test.** `equal-deletions-wait-beside-totals-from-a-join`, which is expected to fail.
- **Cost.** A needless question. Nothing is lost.
