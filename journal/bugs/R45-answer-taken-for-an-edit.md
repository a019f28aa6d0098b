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

**Fix.** If a merged row turns up under a new key with the cells of a row that has just left its key, only its key is listed.

**Still open**, from reading. All cells still count as edited if one statement changes both the key and another cell, or moves a row to a key that another row has just left.

**Tests.** `ours-empties-a-misfit-in-a-row-that-was-renumbered` and `their-default-passes-over-a-renumbered-row`.

**Cost.** Plain SQL in an open merge reads its changes once more. That was not measured.
