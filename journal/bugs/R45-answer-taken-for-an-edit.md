# R45. What an answer wrote was taken for an edit by hand

**Found by** the tester of the fixes of answers, a model. The fixes of R1 and R3 met here.

**How it showed.** The curator wrote a note in a row, and took a type that its depth didn't fit. `ours` for that depth then left it NULL. Any other second answer in such a row was refused as "edited by hand".

**Cause.** The list of edits had rows. Every cell of a listed row counted as edited once it differed from what the merge had made.

**Fix.** The list has cells (`conflict/edits_list.go`), and says of each whether it was written by hand or decided by an answer. A typed value that a new type pushes out stops being an edit, since its conflict row has it then.
A merge that format 3 left open still has no list of what was done before the upgrade, so every earlier change counts as an edit there.

**Tests.** `ours-empties-a-misfit-in-a-row-that-was-edited-elsewhere`, `an-answer-is-taken-for-an-edit-by-hand`, and a story in `merge/testdata/edits.story`.

**Cost.** An open merge stores an entry for each edited or answered cell, and looks up where its row came from. That was not measured.

## What a later test found

**Found by** the tester of the latest fixes of answers, a model.

A row that was renumbered by hand looked like a new one, so all its cells counted as edited. `ours` then left a misfit NULL, and their default passed over the row.

**What failed.** I first took a row for renumbered if it had the cells of any row that had just left its key. That hid an edit which made two rows alike (R50), and missed a row that got its old key back (R51).

**Fix.** The open merge keeps the moves of the tables that it last checked. So each changed row is followed back to its own earlier self, and compared with that.

**Tests.** `renumbering-hides-an-edit-that-matches-another-row`, `their-default-passes-over-a-row-that-got-its-key-back`, two stories in `merge/testdata/edits.story`, `ours-empties-a-misfit-in-a-row-that-was-renumbered` and `their-default-passes-over-a-renumbered-row`.

**Cost.** Plain SQL in an open merge looks up where each changed row came from. That was not measured.
