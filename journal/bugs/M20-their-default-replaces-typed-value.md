# M20. Their default replaced a value that ours had typed

**Found by** the first pass of testing, a model.

**How it showed.** Both added one column, with the defaults 0 and 5. Taking theirs made a 0 that ours had typed in its own new row into 5.

**Cause.** Every cell that equalled our default was given their value, or their default if they lacked the row.

**Fix.** A row that the chosen side lacks keeps its value, as their new rows already did when ours was taken. A 0 typed over the default 0 in an older row is no change, and can't be told from it.

**Tests.** `their-default-replaces-a-typed-value`, and the story about a default in `merge/testdata/edits.story`.

**Cost.** The answer compares the two tables once more. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

Taking their default overturned an earlier answer about a cell, if that had left our default in it. The open merge now lists the cells that answers have decided, and a default passes over those. `their-default-overturns-an-answer-about-a-cell` shows it.
