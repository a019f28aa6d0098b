# A copy is another table, and stale work may be meant for it

**The rules.** While a table and the copy that took its name are both there, work from before that clashes. Where one side has moved rows or values to another table, the other side's work on them clashes, even if it only removes something. They end Y15, Y16, Y23 and Y24.

## A copy that takes the name of a kept table

| option | result |
| --- | --- |
| Pass the ID on only if the `INSERT` leaves no column's values behind, and else let the name clash | Built and undone. A statement doesn't say what its copy is for (Y65, Y70, Y72, Y76). |
| Always ask while both tables are there, and let the copy's rows decide only which has the history | Taken. A wrong choice of history costs the curator some SQL, and misplaces nothing unasked. |
| The same, but pass the ID only to an exact copy | Not built. A rebuild that trims or filters would clash whole once its backup is dropped. |
| Let one answer move the work to the other table | Not built. That is a second merge inside an answer, with conflicts of its own. |
| Never pass it on, and never ask | Not built. After a rebuild with a backup, stale counts would go to the backup unseen. |
| Let both tables clash whole | Not built. Neither answer keeps both the late work and the new season. |
| Never pass it on, and let the name clash unless the copy started blank | Built and undone. It took exact copies for blank ones (Y50), and cut a rebuild with a backup off from its past (Y53, Y57, Y59). |

A rebuild that resets a column in its `INSERT` and keeps a backup is written just like a new season. So it is another table, even if the backup is dropped a commit later, and stale work then clashes whole. That is worse than in 0.5.0, and stays because Y15 and Y16 were silent.

## A row that both sides delete, and one has archived

Letting both tables clash whole would have cost the archive, for one false row. So the row and its copy are one tangle.
The copy has a new ID, and is looked for among the new rows of the tables that were filled from this one. Taking the first with its key deleted other rows (Y51, Y52).
So the merge reads the commits of whoever filled the archive, and compares the row as they found it. A key alone is reason to ask, but an answer changes only a sole, exact and untouched copy.
A table that has only the key, or less than half of the columns, is not searched.

A backup and an archive are made by the same statement. Telling them apart by who deleted the row, or in which commit, missed real moves (Y66, Y67). Now anybody's deletion counts, and a copy is a backup only while some row that was copied with it has not been deleted.

Trying that by hand showed two more ways for a removed value to live on. The office may keep its rows and only reset their cells, which agrees with a stale laptop that emptied one. That is now the same tangle.
And a column may move to a table with no foreign key to this one, which then keeps the value of a deleted row. That is now a clash over the column.

## Copies in several tables

A stale deletion says that the row is false, so its tangle has the copies in all tables. A kept edit should take the row only out of its archive (Y120).

| which table is the archive | result |
| --- | --- |
| The first in which the row seems to have moved | Deleted. It went by the order of the tables. |
| The one that was filled last | Not built. A backup may be made between the copy and the deletion. |
| The one that got the whole row from the commit that deleted it, or else the only one to which it may have moved. With several, show them and keep them | Built. It took from a full backup that was made with the deletion (Y141). |
| The same, but that commit must have copied no more rows than it deleted | Taken. |
