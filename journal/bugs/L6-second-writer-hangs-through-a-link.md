# L6: a second writer of one program hung if the folder was opened through a link

**Found by** the first pass of testing, a model. It should have got `ErrBusy`.

**Cause.** Open transactions were listed by the folder's path as it was spelt.

**Fix.** The path has its links resolved.

**Test.** `laptop/second-writer-hangs-through-a-link`.

**Cost.** None.
