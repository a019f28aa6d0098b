# R36 and G19: a held row was not known under another key

The tester of the fixes of holds, a model, found both. R36 came of the fixes of R10 and R19.

- R36: `revert` undid half of a commit, if a later commit of that sync had renumbered its held row.
- G19: a row that a lifted lock had held landed, if its author renumbered it before she heard of the hold.

Both looked for the held keys in a change, and followed no move. `Holdings.RowsIn` now knows a held row under every key that the work gave it, and both use that.

G19 had a second case. After a revert of the commit that first set the rules, `push` let held work through, since it took a survey without `trail_rules` never to have had a rule. That shortcut is deleted, so `commit` and `push` read the waiting branches in every survey. Time was not measured.

`revert-leaves-held-row-that-was-renumbered`, `relaxed-rule-lets-a-renumbered-row-through` and `reverted-rules-let-held-work-through` in `testdata/faults/reviews` show them.
