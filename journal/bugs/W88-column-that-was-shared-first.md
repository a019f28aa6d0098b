# W88: a value was refused for a column that two people added, for the one who shared hers first

**Found by** the tester of the page's fixes, a model. It is what the fix of W78 left, and no release has it. Ben's sync joined his column with Ana's. If she had committed anything more, a row that she typed across her next sync was refused, and stayed in the list.

**Cause.** The commit that lost her column seemed to be her own merge. Its base has the column, so the other side was taken to have dropped it. Ben's merge was never looked at.

**Fix.** If the other side once had the column, the search starts again from that side (`joinedBy` in `internal/repo/inspect/joined_column.go`). A column that was dropped there still ends at a commit that is no merge, and its value is refused.

**Test.** `internal/ui/e2e/column-that-was-shared-first.test.js`.

**Cost.** The limit of 5,000 commits holds for each such search.
