# Y51: an answer deleted another archived row

- **Found by** a tester of the fixes, a model.
- **How it showed.** Birds and fish shared an archive. Taking Ana's deletion of a fish count deleted the birds of that plot.
- **Cause.** The first new row with the key was taken for the copy.
- **Fix.** An answer changes only a sole copy that has all the row's values and was never edited. See [copies-of-a-table.md](../copies-of-a-table.md).
- **Tests.** `answer-deletes-another-archived-row`, and `copies.story`.
- **Cost.** Where both sides changed a row of a copied table, the merge reads the copier's commits. An uncertain copy is corrected with SQL.
