# H32: work that is put back waits if its curator has since stepped down

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** Tom had invited Ben. After a restore he was taken off the curators, and all that Ana put back waited as forged.
- **Cause.** Landed work is heard again without later revocations, but by today's curators.
- **Open.** `demotion-after-restore-holds-everyones-work` shows it. Hearing it by the earlier curators was considered and not built, since a former curator could then sign such a merge herself.
