# A92: an approval that was given again still waited

**Found by** a tester of the fixes, a model.

**How it showed.** The curator had got the changed count, withdrawn her approval and given it anew.

**Cause.** G136's fix let her earlier look hold it.

**Fix.** An approval that a later commit of a curator's gives is judged by that later look alone.

**Test.** `approval-given-again-still-waits`.

**Cost.** The later commits' changes are read, if an earlier look missed an edit.
