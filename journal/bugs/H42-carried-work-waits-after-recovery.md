# H42: work that had landed waited as forged if a stick brought it home first

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** After a recovery it waited until a laptop that had seen it at home synced.
- **Cause.** Cargo was judged as new, with all the lost work that it built on.
- **Fix.** Before its cargo, a laptop puts back the home's `main` as its carriers tell of it, as work that had landed. On a home that took another's place this needs a recovery first, since a carrier may be telling of a rival.
- **Tests.** `carried-work-waits-as-forged-after-recovery`.
- **Cost.** Not measured.
