# Y24: a deleted row lived on in the archive

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** The office moved its counts to an archive, while Ana deleted a false one. It stayed in the archive, unasked.
- **Cause.** The two deletions merged as one, though the office's was half of a move.
- **Fix.** The row and its copy are a tangle. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `deleted-row-lives-on-in-the-archive`, and `copies.story`.
- **Cost.** Where both sides delete one row, the merge also reads which tables they have copied.
- **Undone in part.** If one person copies and another deletes, nothing is asked, since that bred Y55. That case is Y66.
