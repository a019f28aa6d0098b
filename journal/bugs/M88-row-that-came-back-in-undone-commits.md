# M88. A row that came back in undone commits was taken for a new one

**Found by** the tester of the fixes of the merge and the review, a model. The lists of vacated keys in 6634f4e0 brought it in, so 0.3.0 does not have it.

**How it showed.** Ann renumbered a tally and numbered it back, or deleted it and reverted that. She edited its note, undid the three commits, and copied the season's rows by a query. The office's addition to that tally gave a tangle.

**Cause.** `undo` listed each key that a commit's diff shows as new, which includes a row that has come back.

**Fix.** It passes over a row that comes just as it is committed (`Book.NoteUndoneInserts`).

**What remains.** A row that was edited before it came back is still listed, and so gives a tangle beside a refill. I did not pass over every key that a move leads to, since another row may have moved there. `merges/row-that-was-edited-and-came-back-in-undone-commits-is-tangled` shows it, and is open. 0.3.0 passes it.

**Test.** `merges/row-that-came-back-in-undone-commits-is-taken-for-a-new-one`.

**Cost.** `undo` decodes each such row once more. That was not measured.
