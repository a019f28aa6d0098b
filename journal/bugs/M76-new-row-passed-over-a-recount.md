# M76: a new row with an equal count passed over a recount

**Found by** a tester of held work, a model. 0.3.0 has it too.

**How it showed.** Bob emptied the weir's tally of 1 and counted one more. The office deleted the weir, and gave its key to the spring with a count of 1. That landed with no conflict row, and Bob's sighting was gone.

**The cause.** The search for counts that are back at their old number read the spring's count as the weir's. The office seemed to have left it alone, so nothing showed that both had changed the row.

**The fix.** Where one side's count is back at its number and the other seems untouched, the search asks whether that side has used the key again (`judgeUntouched`).
That alone mended one direction of the merge. The search starts from their changed counts, so it now takes their equal counts under reused keys too.
A row with an equal count that was moved to the key still passed, so it takes those under moved keys as well.

**Test.** `merges/new-row-with-an-equal-count-passes-over-a-recount`, `merge/testdata/recounts.story` and `TestRecountClashesWithAnotherRowOfAnEqualCount`.

**The cost.** A merge of a table with counts may read once more which keys a side has deleted. It was not timed.
