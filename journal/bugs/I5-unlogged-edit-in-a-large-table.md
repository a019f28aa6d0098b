# I5: an unlogged edit in a large table stayed unsent

**Found by** the project's own list of known issues, and repeated by the tester of linked files, a model. An edit that was made with the triggers off was missed if other edits were logged.

**Cause.** Tables of over 100,000 rows were not compared, to save time.

**Fix.** Every table of a file that another program has written is compared. `mayHideEdits` is gone.

**Test.** `unlogged-edit-in-a-large-table-stays-unsent.sh`.

**Cost.** In a trial of this change, a sync after an edit took 1.1 s at a million rows, where it had taken 0.06 s. An untouched file costs nothing more.
