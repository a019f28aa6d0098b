# Q100, Q102, Q104: regressions of the standing

**Found by** the tester of the history's fixes, a model. They came with the fixes of [A314](A314-landed-work-is-logged-as-rejected.md) and [A315](A315-turned-down-work-looks-landed.md). The scripts are in `testdata/faults/reviews`.

## Q100: a refused value that didn't fit its column looked landed

**Cause.** `placeOf` took every answer of kind `schema` for one about a definition, also one that has a row.

**Fix.** An answer with a row key has that row's place, as before.

**Test.** `refused-values-of-a-clashing-column-look-landed`. There is no cost.

## Q102: the log took time by the square of a review's branches

**Cause.** To follow rows that had moved, each branch that lost a clash read all changes from its base to the review. Those include the other laptops' rows.

**Fix, in part.** They are read only if a commit in between moves a row or changes a definition. With 48 laptops of 2,000 rows each, `log` took 1,277 ms of CPU time, and now takes 28, on a busy machine. Where there is such a commit, the square stays, and that case is open. Looking up only the lost keys would end it, but needs the review's snapshot and a way for keys over 512 bytes, and was not tried. Undoing A315's fix would bring back a wrong answer.

**Test.** `log-after-a-review-takes-time-by-the-square.bench` passes. `log-after-a-key-correction-and-a-review-takes-time-by-the-square.bench` is expected to fail.

## Q104: a rejected edit has no mark in its row's history beside an equal one that was accepted

**Cause.** By reading, `broughtRow.missed` takes another branch's equal value for this one's. The log still marks the commit.

**Fix.** None. It is open. A review's changes don't say which branch brought a value. Ignoring them in every review of several branches would bring back A314 and A321 there, which are worse: here the value is in the table.

**Test.** `rejected-edit-looks-landed-beside-an-equal-one`, which is expected to fail.
