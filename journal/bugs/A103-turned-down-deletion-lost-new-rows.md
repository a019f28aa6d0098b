# A103: turning down a mass deletion lost its author's new rows

- **Found by** the tester of kept rows, a model.
- **How it showed.** Ann added a sample, and later emptied the table. `ours` for the rule gave back her corrections, but not the sample.
- **Cause.** Only the branch's net change was read, and that has no row which was added and deleted.
- **Fix.** Each commit that deleted a held row is read for the branch's own rows in that table. Each gets a conflict row, and its children come back with it. They are not put back unasked, since the author may have meant to delete them.
- **Tests.** `turned-down-mass-deletion-loses-the-weeks-work` and `turned-down-deletion-keeps-new-rows-and-keys`.
- **Cost.** A question for each such row, and one more diff of the deleting commit.
