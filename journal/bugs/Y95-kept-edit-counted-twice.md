# Y95: a kept edit counted twice if another archived row was edited

- **Found by** a tester of the fixes, a model.
- **How it showed.** All rows were copied, one got a remark, and all were deleted. Keeping a stale edit left its row in both tables.
- **Cause.** Only a row's last version was matched with the copies, so the archive seemed to be a backup.
- **Fix.** Each version of a deleted row is matched.
- **Tests.** `kept-edit-counts-twice-if-another-archived-row-was-edited`.
- **Cost.** None that was measured.
