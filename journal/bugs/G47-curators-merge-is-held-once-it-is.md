# G47: a curator's merge is held once it is on the stick (open)

**Found by** the tester of the fixes of the guards, a model. A curator's merge by hand from a stick is also held if she syncs it with the stick first.

**Cause.** It is a case of G41 that its fix missed, before that fix was undone.

No fix was tried.

**Test.** `guards/curators-merge-is-held-once-it-is-on-the-stick`, which is expected to fail.
