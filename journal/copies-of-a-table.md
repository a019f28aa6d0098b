# A copy is another table, and stale work may be meant for it

**The rules.** A table keeps its ID for as long as it exists. Where one side has moved rows or values to another table, the other side's work on them clashes, even if it only removes something. They end Y15, Y16, Y23 and Y24.

## A copy that takes the name of a kept table

| option | result |
| --- | --- |
| Pass the ID on only if the `INSERT` copies every column | Not built. A season that is copied whole and then cleared would still take it. |
| Never pass it on, and never ask | Not built. After a rebuild with a backup, stale counts would go to the backup unseen. |
| Let both tables clash whole | Not built. Neither answer keeps both the late work and the new season. |
| Never pass it on, and let the name clash unless the copy started blank | Taken. One answer keeps everything, and the other is refused while the copy has rows. |

A copy started blank if the commit that filled it left a column with nothing but NULL, zero or its default, where those rows, or most rows, had values. That only decides whether to ask. Which table is which never depends on it.

## A row that both sides delete, and one has archived

Letting both tables clash whole would have cost the archive, for one false row. So the row and its copy are one tangle.
The copy has a new ID, and is looked for among the new rows of the tables that were filled from this one. It is found by its key, or by its other values if the copies have other keys.
A table that has less than half of the columns, by name or in their places, is not searched.

Trying that by hand showed two more ways for a removed value to live on. The office may keep its rows and only reset their cells, which agrees with a stale laptop that emptied one. That is now the same tangle.
And a column may move to a table with no foreign key to this one, which then keeps the value of a deleted row. That is now a clash over the column.
