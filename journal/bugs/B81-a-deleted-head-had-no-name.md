# B81: a stick's side branch stays behind, since another branch with its head was deleted (open)

**How it shows.** Ana pushes `trial`, deletes it, and syncs the same commit to `north` on a stick. Nobody carries that `north` home. The test is `sticks-branch-at-a-deleted-branchs-head-stays-behind`.

**Cause.** A stick must not bring back a deleted branch. The home keeps only a deleted head's hash, so each such head counts for every branch.

**Tried.** The deletion of a side branch leaves a second hidden ref, with the hash of its name. A head with such refs counts only for those names, and one with none counts for all.
That mends the script, and seven nearby stories end rightly.

**Why it is not applied.** It adds a name to format 6, and the seed 1998 of the simulation fails with it. There a review takes a new row beside a deletion that clashes, and never asks about the rule.
That looks like B83 under a shifted schedule, which was not proved.

**Not tried.** Ignoring deleted heads while the home has a branch of that name would merge a deleted `north` into a new one.
