# G140: a copied folder still sent a late value in the clear

This fix was taken out with the first of Cav57, and came back with [the second](../late-values.md).

- **Found by** the developer of [Cav57's fix](Cav57-late-values-sent-in-the-clear.md), a model.
- **How it showed.** A folder with an unsent plain value was moved to a new disk, got another commit, and synced.
- **Cause.** The first commit in a copy emptied the list of unsent commits, so that `undo` would refuse them.
- **Fix.** They stay on the list, marked as copied. `undo` passes them over, and a sync seals them.
- **Test.** `restored-folder-sends-a-late-value`.
- **Cost.** The list is written again once in each copy.
