# J22: a table that was kept as a backup stopped every refresh

**Found by** the tester of linked files, a model.

**How it showed.** Each refresh failed on a trigger that already existed.

**Cause.** The renamed table had taken our triggers along, and only those of the new table were dropped.

**Fix.** They are dropped wherever they are.

**Test.** `table-kept-as-a-backup-stops-every-refresh`.

**Cost.** None.
