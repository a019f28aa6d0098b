# R3. An answer destroyed more than its conflict row showed

This is also the account of W25.

**Found by** the first pass of testing, and W25 by a tester of the page. Both are models.

| how it showed | cause | fix |
| --- | --- | --- |
| Taking a type emptied or reset other rows' values. | A value that didn't fit was replaced, and only logged. | It gets a conflict row. A refusal would not do, since `ours` can bring a type back too. |
| Taking a side against a tightened constraint left neither side's. | The new constraint was dropped, and nothing more. | The side's constraint of that name, or of that kind on those columns, comes back. |
| "No such row" kept the row, and dropped a unique index. | A constraint that the side lacked was dropped first. | The row is put first. The constraint goes only if that doesn't mend it. |
| Taking their new name for a column or a table dropped the one of ours that had it. I found this while looking for relatives. | Whatever had the name went if their side lacked it. | The answer is refused if that holds values. |
| The page dropped an index with no preview. | It asked only before deleting rows, columns or tables. | The card names a change of design, and the page asks. `resolve` and `sql` name each constraint that goes. |
| An earlier answer that took a table whole undid a later one that kept a row of it. | Only answers that changed a table counted as having met it. Keeping a row that the tables had changes nothing. | A later answer about any row of the table makes the earlier one ask again. |

**Tests.** The four scripts of R3, the stories about types and constraints in `merge/testdata/edits.story`, `cli/testdata/fates.txt`, and "a card says that keeping a row drops an index" in `ui/e2e/desk.test.js`.

**Cost.** `resolve --theirs` may now leave such values open, and need a second call. No time was measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

Their new name still dropped our column of that name if all its values equalled its default. Any value but NULL now refuses the answer (`their-name-drops-a-column-that-holds-its-default`).

In a review of many, `ours` for a misfit brought our type back. A later branch's value then fitted, and landed although it had been turned down. That was a regression. An answer about a misfit now counts as one that may take such a conflict away, and the later branch is made to clash there.
If the base lacks the column it has no one cell to make unknown, so every cell of it in which the sides differ is asked about (`refused-value-lands-when-ours-brings-a-type-back`).

## Why that fix held only two times in three

**Found by** the script above, which failed in about a third of its runs.

**Cause.** Where several people add a column of one name, a merge keeps the lowest of their random IDs. That is the same on every laptop, but in a review of many the ID changes from turn to turn.
The later answer named the column by its last ID, and the earlier answer's effect by the ID in its own turn. They differed whenever Ben had drawn the lowest of the three.

**Fix.** The turns note each change of ID, and all that is compared across them goes by the first (`conflict/series_ids.go`). That covers tables too, and the other places that compared IDs: the effects of answers, void answers, and rows that have only lost columns.

**Test.** `TestAnswersDoNotDependOnTheOrderOfIDs` sets the IDs in six orders, four of which failed.

**Cost.** A turn that changes a definition compares two catalogs once more. That was not measured.
