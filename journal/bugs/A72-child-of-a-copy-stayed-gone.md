# A72: a site came back without the sample that went with its copy

The model of the merge found it, in seed 703272.

**How it showed.** Bob reloaded the sites with a query, and later deleted one, with its sample first. An answer brought the original site back, and the sample stayed gone.

**The cause.** The sample had outlived the original's deletion. That was known to mean nothing under `CASCADE`, but not where children must be deleted by hand.

**The fix.** Such a child comes back if its own deletion also ended the parent that it had by then. Seed 731589 showed the reverse, in which the sample went with the original, and an answer removed the copy. The same test now decides there.

**Tests.** The stories are in the model's `found.txt`.

**The cost.** None.
