# G65: work that waited whole landed by a stick

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** After a restore or a forced move, work that a rule had held whole landed unreviewed, if a stick had it and the rule had been relaxed since.
- **Cause.** Only its review branch shows that such work was held, and the home had lost that. The work came as ordinary cargo, or inside the laptop's own sync.
- **Fix.** A home gets back each such review branch that a carrier tells of or a former home has, before any work that builds on it (`remote/still_waiting.go`). This replaces the fix of G59.
- **Tests.** `work-that-waited-whole-lands-by-a-stick-after-a-restore` and `work-that-waited-whole-on-old-home-lands-by-a-stick`.
- **Cost.** A sync catches up before it uploads if a stick has told it of such a branch since its last fetch. Time was not measured.

The first try only renamed the loads of the cargo. It failed after a restore, since a laptop drops a load once it hears that the home has it. If no carrier and no laptop has heard of the hold, nothing is left to show it, and the work is judged as new.
