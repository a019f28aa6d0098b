# G42: a sync of one row took much memory beside a large sync that waited

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Mal had Ben's waiting import of 100,000 rows from a stick. Her sync of one row in another table took 554 MB.
- **Cause.** G2's fix listed every cell of every waiting commit.
- **Fix.** It reads only the tables that her edits set cells in, and lists only those rows and dropped columns.
- **Tests.** `one-row-beside-a-large-waiting-sync-takes-much-memory`, which allows 200 MB.
- **Cost.** None known. Her own edits are still listed cell by cell, when a colleague's sync that waits whole is in her backlog.
