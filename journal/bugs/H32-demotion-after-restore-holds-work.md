# H32: work that was put back waited if its curator had since stepped down

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** Tom had invited Ben. After a restore he was taken off the curators, and all that Ana put back waited as forged.
- **Cause.** Landed work was heard again without later revocations, but by today's curators.
- **Fix.** It is also heard with the curators that `main` had where the lost work parts from it. As for a revocation, the proof is a lander's merge that another member has signed, so a former curator can't vouch for herself.
- **Tests.** `demotion-after-restore-holds-everyones-work`.
- **Cost.** One search for a common ancestor for each such merge, in an arrival that changes the rules or the members. Not measured.
