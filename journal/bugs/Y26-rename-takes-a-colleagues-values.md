# Y26: renaming a new column took a colleague's values along

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** Two curators each added `temp`, and one renamed hers before she had heard of his. His air temperature became a water temperature.
- **Cause.** The first merge made one column of the two, and the second saw an ordinary rename.
- **Fix.** The name clashes, if the other side has had another column or table of that name since the base.
- **Tests.** `renaming-my-column-takes-a-colleagues-values`, and `copies.story`.
- **Cost.** No answer parts the two again, since nothing records which cell was whose. The curator does that with SQL.
