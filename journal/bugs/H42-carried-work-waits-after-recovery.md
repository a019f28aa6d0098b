# H42: work that had landed waits as forged if a stick brings it home first

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** After a recovery it waited until a laptop that had seen it at home synced.
- **Cause.** Not traced. Cargo is judged as new, though the stick's copy of the home's `main` shows that it had landed.
- **Fix.** None yet. **This bug is open.**
- **Tests.** `carried-work-waits-as-forged-after-recovery` fails.
- **Cost.** None.
