# G34: work that was pushed to a copied stick passed every rule

- **Found by** the tester of the core, a model.
- **How it showed.** A member pushed a row to a stick that began as a copy of the home. A colleague's next sync at home landed it, though the table was locked or its author revoked.
- **Cause.** A copy noted what it had from the home only at its first merge, by which time a push had moved its `main`. The fix of H42 then put that head back at home, as work that had been judged.
- **Fix.** A push of `main` to a copy makes the same note, in the same swap. 0.3.0's pushes made none, so a head from before format 4 is put back only on a home that has been recovered.
- **Tests.** `push-to-copied-stick-lands-as-judged`, `revoked-push-to-copied-stick-lands-as-judged` and `old-push-to-copied-stick-lands-as-judged`.
- **Cost.** If a restore goes unnoticed, work that landed under 0.3.0 and comes back by stick is judged again, and may wait.

If 0.3.0 pushed to a copied stick, and that work first went home after a recovery, it still passed for work that the home had lost. Such a head now counts only as far as its last merge by a home's lander, which a push never makes. The rest is judged again, and may wait. `old-push-to-copied-stick-lands-after-a-recovery` shows it.
