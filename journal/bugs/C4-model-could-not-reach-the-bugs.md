# C4: the model could not reach most bugs of the merge

**Found by** the testers of 0.3.0, who are models. They showed wrong merges by hand that the random stories had missed.

**Cause.** The stories had no reference of two columns that anyone changed, no collation and no `SET NULL`. Their one rebuild kept every key, and a commit was judged by its diff alone.

**Fix.** The model has those now, and checks that a cascade waits with its cause. [model-reach.md](../model-reach.md) has the method, the bugs of 0.3.0 that it catches, and those that it then found.

**Tests.** Five new spaces of `lab model exhaust`, `sweep --about`, and the last stories of `found.txt`.

**Still open.** It has no checks, no lasting views, and no edits by hand in an open merge. The storms never move a home or change a key.
