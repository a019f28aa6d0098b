# R64: additions clashed in a sync that wrote over a held note

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Ana had Ben's held row from a stick, corrected its note and added to its count. Her sync waited whole. Its review showed a clash in the count, refused `add`, and `theirs` left 1 where the total was 21.
- **Cause.** Such a sync was saved as it came. Its base with `main` had Ben's addition, which `main` had put back. G2's fix sent more syncs that way.
- **Fix.** It is joined with the splits that it bears on, as any other backlog is. A later sync of hers is also joined with that head, so that her branch goes on.
- **Tests.** `additions-clash-in-a-sync-that-wrote-over-a-held-note`, `sync-over-a-held-note-goes-on-on-its-branch`.
- **Cost.** One trial merge for such a sync, not measured. Her branch now includes Ben's, so it can be rejected only with his or after it.

The first version lacked the second join, and gave each later sync a branch of its own. It also left an empty branch once all of her work had landed, as `revert-waits-after-its-row-was-rejected` showed. The lander now merges a branch that has nothing left but its own joins.

If Ben's branch is rejected first, the count still clashes in Ana's review, since her value includes the addition that was turned down. The curator must then type the total.

`count-clashes-after-the-work-below-it-is-rejected` shows that, and is expected to fail.
