# Z32: the last round of a large merge could stop every sync

**Found by** a developer, a model, while checking that every writer ends.

**How it showed.** A sync of over 100,000 rows merged quickly, but a costly `CHECK` landed just before it. Its next round would have taken hours, and no colleague got up to date.

**Cause.** Once the rounds of a large entry are short, the queue and all pushes wait for the next. That wait had no bound. A writer's five minutes counted only its lost swaps.

**Fix.** The others go on after 45 s plus twice what the round before took. The merge itself is not stopped, so its result is the same. A writer's five minutes now count from the first time that anything holds it up, and a terminal shows the wait.

The first script made the first round endless, and showed nothing: nobody waits for that one.

**Test.** `last-round-of-a-large-merge-stops-every-sync` and `TestAWriterGivesUpBehindAnEndlessMerge`.

**Cost.** A round that others have overtaken needs one more. Large entries are still merged one at a time, so a later one stays saved but unmerged behind an endless one.
