# J26: cleanup took the base of a copy that was out

**Found by** the tester of linked files, a model.

**How it showed.** The copy's commit was undone and cleaned up, so no laptop could import its edits.

**Cause.** Nothing recorded that a copy had that base.

**Fix.** `link --copy` keeps the commit from cleanup.

**Test.** `cleanup-takes-the-base-of-a-copy`.

**Cost.** One small record for each commit that was copied.
