# Signs of a refill

A rebuild gives rows new IDs, so the merge ties the old rows to the new ones, and one answer settles them all. A tie that is too wide lets an answer delete a season (Y14). One that is too narrow lets it double rows (M56). A doubled row can be seen and deleted, so doubt now goes that way.

`moves.FindRefills` is the one test. The merge, its groups for rows that come back or that both sides inserted, and the split all use it.

| sign | which rows it ties |
| --- | --- |
| A query filled the empty table (field 120), and not every row came through unchanged. | All that the side's queries made |
| One of a commit's copies has the key of an ended row. | That commit's copies |
| A copy was made with just the cells of an ended row, and the key is hidden or made up, or the old key has gone to another row. Within one commit, unique columns may differ. More such copies than ended rows are no sign. | That copy |

A query that 0.5.0 ran left neither field 120 nor 121, even if a later release committed it. Its commit counts as a filling if it left none of its parent's rows.

## Tried

- Only the rows that fill an empty table are copies. Four scripts of M56 and 16 seeds of the model then doubled rows.
- The first two signs, for all of a side at once. Three stories of `refills.story` doubled rows, which the third sign mends. An unchanged rebuild earlier in the season would also have brought Y14 back.
- Counting the table's rows at each insert reads every pending edit. A cursor tells whether it is empty without that.
