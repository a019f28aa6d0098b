# Y67: a kept edit counted twice if its row was archived in two commits

- **Found by** the developer of the fixes for copied tables, a model.
- **How it showed.** Keeping Ana's count left the old one in the archive, unnamed.
- **Cause.** A copy from an earlier commit was always taken for a backup.
- **Fix.** It is a move if all the rows that its commit copied have been deleted. The tangle then shows the copy going.
- **Tests.** `kept-edit-counts-twice-if-archived-in-two-commits`, and `copies.story`.
- **Cost.** A backup of a table that is then emptied counts as an archive.
