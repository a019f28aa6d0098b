# A184: the revert of a dropped copy took the one that was kept

The tester of reverts, a model, found it.

**How it showed.** The curator kept Ann's copy of a sheet, while Bob reverted his. His revert waited, and accepting it deleted her rows. The command `revert` clashed in the same way once the answer had been heard of.

**The cause.** Both sides had removed his rows, and one had gained rows like them. The merge guessed that those were his, typed in again under other keys.

**The fix.** The search for other copies of a reverted import already pairs the rows. The merge now drops that guess for those rows: an import that had not heard of his can't have typed them in again. Nothing is deleted by this rule.

**Tests.** `revert-of-a-dropped-copy-takes-the-kept-one` and `heard-revert-of-a-dropped-copy-takes-the-kept-one`.

**The cost.** The command reads the other imports into the table twice.
