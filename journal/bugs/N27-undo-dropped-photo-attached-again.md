# N27: a photo that was attached again was dropped after an unrelated `undo`

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** The sync sent nothing, and `files drop` removed the only copy.
- **Cause.** The debt was tied to the branch's head, which `undo` removed.
- **Fix.** It is tied to the last shared commit if that names the file, and otherwise to the earliest later one that does.
- **Tests.** `undo-drops-photo-attached-again`.
- **Cost.** While a laptop has a file that is neither owed nor at home, each sync also compares its unshared commits. Not measured.

## A second look

The tester of the latest fixes, a model, found that the photo was still lost if it had first been committed to the wrong row and taken back. The undone commit's debt is never due, but it made the file count as owed. A debt now counts only while a branch has its commit. The test is `photo-attached-again-after-undo-is-dropped`. While a laptop owes files, a sync also looks for their commits on its branches, which was not measured.
