# The page knows a row by its ID

## The problem

A value that is half typed must go to the row that the person saw, though a sync, a script or an import may give its key to another. The page went by recorded moves and, where none were recorded, by likeness: a column called `name`, and a row's first two texts.
That missed imports and reverts in tables without a name (W83). It also refused a reference whose row had only been edited (W79), and a value beside a deletion that was taken back (W89).

## What was done

A sighting now has the row's ID, and the page's comparing of names and titles is deleted. That ended W79, W89, and W83 for reverts.

I expected it to end W83 for imports too, and the browser test said otherwise. An import by key is an edit, so a file whose rows were numbered anew keeps each key's ID and gives it another row's cells. One case that 0.4.0 refused, a second import over uncommitted rows, now stored the value in the wrong row.

| option | outcome |
| --- | --- |
| Call it the rule | The value lands beside another plot's depth, and nobody is told. |
| Give the rows that an import changes new IDs | Every colleague's edit of those rows would clash. |
| Doubt every row that has changed since it was seen | A sync that edits another cell of the row would refuse the typing. |
| Doubt a changed row if the table has had an import that is no export's | Chosen. Imports are recorded already, and an export's rows name their IDs. |

The cost is a needless refusal when a plain import and an edit of the row both come while one is typing in it. The value stays in the list, and **Save** stores it.

A row that is renamed is now the same row. If somebody swaps two sites by retyping their names, a value goes to the ID that was selected, as a merge would take it.

A commit gives a new row whose key was corrected another ID, so that its first key is forgotten. The page then took it for a stranger, and refused Ctrl+Z. The test of that passed all the same, since undoing and redoing nothing also ends where it began, and it failed only once, under load.
It now checks each step. A row that is just as it was seen, and was born in the same commit, counts as that row.
