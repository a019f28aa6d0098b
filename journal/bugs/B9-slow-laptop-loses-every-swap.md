# B9: a slow laptop lost every swap

**Found by** the tester of the core under faults, a model.

**How it showed.** With a round trip of 0.8 s and two busy colleagues, the sync of a side branch was not saved in 80 s.

**Cause.** Only work for `main` and photos have tickets. Every other writer backed off and raced again.

**Fix.** Such a writer asks to be a guest, and the others wait for its swap. [The decision](../guests.md) has the options.

**Test.** `slow-laptop-loses-every-swap` ended in 21 to 29 s, in 8 runs of 8. The policy's script `guest.txt` shows the wait. `storm-with-a-slow-writer-and-an-endless-merge.bench` has five busy laptops and I35's entry too.

**Cost.** Others wait for up to 6 s for each guest's swap.
