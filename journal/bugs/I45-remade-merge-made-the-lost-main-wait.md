# I45: a merge that was made again had the lost `main` wait

**Found by** the outside check. [The first account](../restored-queue.md) mended only the case in which the lost `main`'s owner syncs first.

**How it showed.** A backup had Ana's sync in its queue. After the restore Ben, who had nothing to send, merged it again. The lost `main` had locked a table since, and so waited for a curator, with all other work behind it.

**Cause.** Ben's merge made it a fork, and a fork must have the home's rules.

**Fix.** It need not if the home has decided nothing of its own. All the home's further commits must be merges with no edits, and its tables and resolutions must be those of a commit of the lost `main`. The audit of names and the merge itself still apply. Once anybody has saved new work, it is a true fork, and waits as the manual says.

**Tests.** `queued-sync-in-a-backup-makes-the-lost-main-wait` and `lost-main-after-a-remade-merge`.

**Cost.** Two walks over the commits since the fork, when its rules differ.
