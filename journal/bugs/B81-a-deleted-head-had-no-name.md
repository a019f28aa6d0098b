# B81: a stick's side branch stayed behind, since another branch with its head was deleted

- **How it showed.** Ana pushed `trial`, deleted it, and synced the same commit to `north` on a stick. Nobody carried that `north` home.
- **Cause.** A stick must not bring back a deleted branch. The home kept only a deleted head's hash, so each such head counted for every branch.
- **Fix.** Since format 7, a deletion leaves a second hidden ref, with the hash of the branch's name. A head with such refs counts only for those names, and one with none counts for all.
- **What held it up.** Seed 1998 of the simulation failed with it, in the way of [B83](B83-new-rows-beside-a-doubted-deletion.md).
- **Not tried.** Ignoring deleted heads while the home has a branch of that name would merge a deleted `north` into a new one.
- **Test.** `sticks-branch-at-a-deleted-branchs-head-stays-behind`.
