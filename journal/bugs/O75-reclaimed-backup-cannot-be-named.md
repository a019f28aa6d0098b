# O75: reclaiming a backup at a new address locked the survey out

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The host and the only curator's laptop were both lost. She reclaimed the survey on the restored backup, and `remote home --force` then refused it. If a member had saved work there first, `members reclaim` was refused too.
- **Cause.** A forced move judged the claim by the old home's members, and nothing there reads the codes. The claim was also made on the old home's `main`, and not on the backup's. It was never released.
- **Fix.** A move judges the work before a proved claim by the old members, and the work after it by those that it left. A claim is made on the remote's `main` if that has gone on from the survey's.
- **Tests.** `reclaim-on-a-restored-backup-locks-the-survey-out` and `reclaim-on-a-backup-that-is-in-use-is-refused`.
- **Cost.** None was measured.

Teaching the rule of names to read the codes was weighed. A lander would then take a claim together with its laptop's later work, of which every laptop would warn. Until the backup is named, syncs still say that the new laptop is not admitted at the home.
