# R41. `ours` for a dropped column or table landed it again

**Found by** the tester of the fixes of answers, a model. It was a regression from the fix of [R1](R1-answer-drops-edit-by-hand.md).

**How it showed.** The office had dropped a column, and Ana's value in it waited. The curator edited that column, or just another cell of a row that an answer had brought back, and took `ours`.
The column stayed, with the value that she had turned down. So it was with a table, and in a review that an earlier release had left open.

**Cause.** `ours` gave way to any edit, on the belief that the tables hold ours all along. But they hold their side of a column or table that ours has dropped.

**Fix.** `ours` drops it, with whatever was written in it. In a review of many, the merge of the edits with the answers settles that clash for the answer (`conflict/turn_edits.go`).

**What I rejected.** A refusal would keep the edit, but `ours` is the one answer that must always end a merge, and it says in so many words that the column is to go.

**Tests.** `guide-to-a-new-unit-leaves-the-old-column`, `ours-lands-refused-value-after-an-edit-by-hand`, `ours-lands-refused-table-after-an-edit-by-hand`, `upgrade-in-a-review-leaves-the-dropped-column`, and a story in `merge/testdata/edits.story`.

**Cost.** What the curator typed in that column or table goes with it, as in 0.3.0.

## What a later test found

**Found by** the tester of the latest fixes of answers, a model.

The refusal of `theirs` said "ours keeps it" of a renamed column that `ours` then dropped.

**Fix.** The refusal now says to take the edit back, and to make it after the answer. `refusal-says-that-ours-keeps-a-column-that-it-drops` passes.

`ours` also dropped that column without a word, and in a review of many, a view that was made by hand over it landed broken. Views were checked after answers, but not after the edits had been merged with those.

**Fix.** That merge is checked too, and the view gets a conflict row (`ours-for-a-dropped-column-leaves-a-broken-view`). `ours` names each table or view in which it drops an edit, and `resolve` names those of all its rounds, not just the last.
