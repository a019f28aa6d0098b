# G67: a curator's merge from the stick overtook her own demotion

**Found by** the second tester of the fixes of restores and carriers, a model. It came with the fix of G56, and was never released. Her later change to a locked table landed.

**Cause.** Such a merge goes home before the stick's other work. Only the home's rules were asked who is a curator.

**Fix.** It goes first only if its author is a curator at every tip that is carried too.

**Test.** `guards/demoted-curators-merge-overtakes-her-demotion`.

**Cost.** The rules of each tip are read, which was not timed. By the tester's note, the same order lets a merge that waits on the stick land before the value that the stick's `main` had. That case has no script, and is not mended.
