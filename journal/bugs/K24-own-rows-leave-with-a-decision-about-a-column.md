# K24: a laptop's own rows leave its tables with a decision about a column

- **Found by** the tester of the fixes of sync, a model.
- **How it shows.** Ines and Tom settle a clash over a column's name, or its type, differently. Tom enters a new site in that table while his review is open. His sync waits whole, says "up to date, without the decisions that wait", and his site is gone from his table. It is safe on the review branch, and is listed as held.
- **Promise.** K22's: the laptop goes on only if it has done nothing but decide.
- **Cause.** `decidedIn` in internal/remote/land/decided_rows.go sets `whole[name]` for an answer with no keys. `editsBeyondDecisions` then counts every row of that table as decided.
- **Script.** `core/own-rows-leave-with-a-decision-about-a-column.sh`.
- **Likeliest cure.** Let `whole` excuse the definition, and rows that a parent of the merge has, but no row that is in neither parent.
- **Builds.** A gap in K22's fix, and no regression. 3d332976 and 0.3.0 fail the script, and its control too, which is K22.
- **Rank** as K22's. The sync says something false, and a row that is typed again is there twice later.

It is mended: see [answers-by-id.md](../answers-by-id.md).
