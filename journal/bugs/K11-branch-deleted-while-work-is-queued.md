# K11: a branch was deleted while saved work for it was in the queue

- **Found by** a later tester of the core, a model.
- **How it showed.** The next sync made the branch anew, with that work unmerged.
- **Cause.** A deletion asked only about review branches.
- **Fix.** It reads the queue too, and is refused if an entry is for that branch. The first fix overlooked entries that were set aside, as the tester of landing and format 4, a model, showed. Those now count too, if this laptop can read them.
- **Tests.** `branch-is-deleted-while-saved-work-waits` and `branch-is-deleted-while-set-aside-work-waits`.
- **Cost.** A deletion first fetches.

A later tester, a model, showed that an entry which this laptop can't read was passed over. Nothing says which branch it is for, so every deletion now waits until it can be read, or a recovery has gone on without it. `branch-is-deleted-while-unread-work-waits` shows it.

That refusal first exited 1 and quoted the damage, and the simulation failed it, since no command may report damage for a bad ticket. It is now a refusal like its neighbour's, with exit 4, and leaves the damage to `verify --remote`. The cost stays: one bad entry keeps every branch from being deleted until a recovery.
