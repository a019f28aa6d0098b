# R1. An answer dropped what was edited by hand in the open merge

This is also the account of R21 and R26.

**Found by** the first pass of testing, a model.

**How it showed.** A curator added 100 to a count in an open review, and then answered a conflict row. The 100 was gone, with any answer. In a review of many, `ours` put a row
that had been renumbered by hand back under its old key, and so doubled it (R26). There a renumbering also made no room for `both`, whose refusal advised just that (R21).

**Cause.** A merge of one source wrote the stored side over whatever the cell had by then. A review of many plays its answers first, and merges the edits by hand into the outcome.
It threw that merge's clashes away, and then forced each answered row to be there or not.

**Fix.** The open merge lists the rows that plain SQL has written (`conflict/edits.go`). A cell of such a row is an edit if it differs from what the merge made. An answer that would change
it is refused, and `ours` leaves the place alone. Dropping a column, replacing a table and putting a definition are guarded alike. In a review of many, a clash with the edits refuses
the statement, unless it only keeps ours: then the edits win. The forcing of rows is deleted. A merge that format 3 left open has no list, so there every cell that has changed counts.

[R21](R21-renumbering-makes-no-room.md) has its own fix.

`ours` for a constraint may still delete an edited orphan, since it must end the merge. The row is named.

**What I rejected.** Showing the edit as the conflict row's `ours` is not enough, since a rule's row and a definition's show no cells. Protecting every cell that differs from the merge would need no list,
but it would refuse the second of two answers about one row, which is ordinary work.

**Tests.** The eight scripts of R1, those of R21 and R26, and `merge/testdata/edits.story`.

**Cost.** Plain SQL in an open merge reads its changes once more, and stores 12 bytes for each row. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

The list of edits went by a row's key at the time, so `ours` dropped an edit once the row had moved or its key had a new type. It now goes by what the row was in the merged tables, and has cells ([R45](R45-answer-taken-for-an-edit.md)).
Taking their default replaced a value that was typed by hand, and now passes over it. See also [R41](R41-ours-lands-dropped-column.md), [R44](R44-double-deletion-refused.md) and [R46](R46-ours-drops-another-branch.md).

`ours` for a constraint replaces an edit of a cell that the constraint reads. It did so in silence, and now names the row.

**Tests.** `addition-by-hand-is-dropped-after-its-row-has-moved`, `addition-by-hand-is-dropped-after-its-key-is-retyped` and `their-default-replaces-an-edit-by-hand`. `ours-for-a-check-drops-an-addition-by-hand` and `ours-for-a-unique-value-undoes-an-edit-of-another-row` pass because the row is named.

## What a later test found

**Found by** the tester of the latest fixes of answers, a model.

Their default replaced a correction that was made with 0.2.0, since such a merge has no list of edits.

**Fix.** There the answer is refused if it would replace a cell that differs from what the merge made. `their-default-replaces-an-edit-made-before-an-upgrade` passes.

`ours` for a `CHECK` took back a subtraction by hand that would have fitted.

**Fix.** I had called it a guess whether a count was added to or set, but the working set records every addition. Where those are all the difference from what the merge made, they count on top of any side, and of `add` (`conflict/edits_counts.go`).
A `value` is still refused, since it may include them. If the sum breaks a constraint too, `ours` goes on to our own number, and names the row.
In a review of many, a row that only the edit or only the answer has renumbered is merged cell by cell.

**Tests.** `ours-for-a-check-takes-back-a-subtraction-that-would-fit`, and the stories about additions in `merge/testdata/edits.story`.

**Cost.** An answer to a count reads its row once more, if anything was edited. That was not measured.
