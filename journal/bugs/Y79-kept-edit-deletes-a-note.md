# Y79: keeping an edit deleted a note under the archived copy

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ben had added a note under an archived row. Keeping a stale edit of the original deleted both.
- **Cause.** A copy counted as untouched whatever referred to it.
- **Fix.** No answer changes a copy whose deletion would reach a row that was not copied with it.
- **Tests.** `kept-edit-deletes-a-note-under-the-archived-copy`, and `copies.story`.
- **Cost.** The kept row is then in both tables, until the curator removes one.
