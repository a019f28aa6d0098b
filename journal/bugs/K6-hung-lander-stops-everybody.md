# K6: a lander whose disk hung stopped every sync

- **Found by** the tester of the core, a model.
- **How it showed.** It went on swapping with nothing, so nobody took over.
- **Cause.** Those swaps said that it merges, whether or not its merger could move.
- **Fix.** If its checkpoint has run for 5 s with nothing else written, its swaps say that it doesn't merge. A waiter then offers, and it hands over.
- **Tests.** `lander-with-hung-disk-stops-every-sync`.
- **Cost.** The waiters lose about 15 s.

A time limit on the merge itself would have been simpler. But a large merge would then pass from laptop to laptop, and never end.
