# M47: a note landed on the row that had taken a deleted row's key

The second tester of the merge's fixes found it. It was a model.

**How it showed.** A site was deleted and its number used again, before or after a rebuild into a table that was committed empty. A colleague's note went to the new site with no conflict.

**The cause.** The fix of M35 believed such a table. From reading, the search for reused keys then looked at the empty table, and saw no deletion.

**The fix.** That part of M35's fix is undone. An older table that takes another's name, and isn't known as its copy, clashes whole (`swapsInStranger`).

**Tests.** `merges/key-used-again-before-a-rebuild-misplaces-edit` and `merges/key-left-out-of-a-rebuild-and-used-again-misplaces-edit`.

**The cost.** A faithful rebuild into a table that was committed empty clashes whole again, so `merges/rebuild-into-committed-table-clashes-whole` fails. A needless clash is better than a misplaced edit.
