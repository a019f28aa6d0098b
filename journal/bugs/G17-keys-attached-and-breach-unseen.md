# G17: keys could be attached, and a breach on `main` went unseen

- **Found by** the first pass of testers, each a model.
- **How it showed.** An imported path attached the signing key, `attach()` took an invitation, and `verify --merges` passed an emptied locked table.
- **Cause.** A path was hidden only by a dot, only a table was checked for being an invitation, and the audit knew only of names and the rules themselves.
- **Fix.** The store refuses any invitation. No path leads into the program's settings, and no imported path into the user's folders for settings. `verify --merges` names a member's commit that is a breach by itself, under the rules before and after its arrival and those that she had.
- **Tests.** `import-attaches-signing-key`, `invitation-attached-as-a-photo`, `breach-on-main-goes-unseen`.
- **Cost.** `verify --merges` takes a diff of each move of `main`. Not measured.
- **Left.** The log doesn't say where one sync ends, so a check of more would accuse honest people. It misses `most-rows` spread over commits, a breach that arrives beside a hold, a decision or a curator's change to that table's definition, and any breach while names are trusted. A false split by a member is still not found.

## A second look

The tester of the fixes, a model, found that any change of a curator's to the table hid the breach. Now only the rows that a curator changed in that move are left out, and the rest must still be a breach. `breach-beside-curators-change-goes-unseen` shows it. Ignoring a curator's commit that is below the member's was considered first. It would accuse a member who had undone her own change within one sync.

`breach-of-most-rows-is-found-only-within-a-commit` shows the first case that is left, and is expected to fail.

## Why that case stays

The log could record where each sync ends. But the changed program would write that record, and could call each commit a sync.
Nor does it gain anything by the breach: `most-rows` is a limit for one sync, so an unchanged program lands the same commits by syncing after each. A check that summed them would accuse just those honest syncs, once a batch or a restore had put them in one move.

Signatures can't tell where a sync ends either. An unchanged program sends only the last one of a run, but a changed one can send them all. And a laptop that puts several lost syncs back sends one for the lot.

`honest-syncs-put-back-together-are-not-accused` shows the honest twin on the real program: two syncs that each keep to the limit, and that one sync puts back after a restore. Any later cure must still pass it.

So it is a limit, and no open bug. The manual says so beside the rule.
