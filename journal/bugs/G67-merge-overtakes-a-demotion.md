# G67: a curator's merge from the stick overtook her own demotion

**Found by** the second tester of the fixes of restores and carriers, a model. It came with the fix of G56, and was never released. Her later change to a locked table landed.

**Cause.** Such a merge goes home before the stick's other work. Only the home's rules were asked who is a curator.

**Fix.** It goes first only if its author is a curator at every tip that is carried too.

**Test.** `guards/demoted-curators-merge-overtakes-her-demotion`.

**Cost.** The rules of each tip are read, which was not timed. This fix missed [G68](G68-merge-overtakes-a-revocation.md) and [G70](G70-waiting-merge-overtakes-the-stick.md), and caused [G71](G71-new-curators-merge-accepts-nothing.md).
