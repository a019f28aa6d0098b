# G108: a member's new key cascaded into a locked table

- **Found by** the tester of the guards, a model.
- **How it showed.** She renumbered a visit while the office added a locked row under it. The merge changed that row, and nothing waited.
- **Cause.** A table's lock was judged by her own changes, and not by a trial merge.
- **Fix.** For the trial, the columns by which a locked table refers to others count as locked columns.
- **Tests.** `new-key-cascades-into-a-locked-table`.
- **Cost.** A member's sync is merged twice if it writes a table above a locked one.
