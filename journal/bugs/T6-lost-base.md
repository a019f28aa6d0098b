# T6: a linked file was stuck once its laptop was put back

**Found by** the tester of the operator's tools, a model. Every command said to sync the laptop that the file came from, which was this one.

**Cause.** The file's base was never synced, so it was lost with the laptop.

**Fix.** The error and the manual name the import that takes the rows without that base, and how to link the file again. The log alone can't do, since the lost commit's edits are no longer in it.

**Test.** `linked-file-is-stuck-after-a-laptop-is-restored`.

**Cost.** None. It takes one command for each table.
