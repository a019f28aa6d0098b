# W78: a value is refused for a column that two people added (open)

**Found by** a tester of the page's fixes, a model. It is a regression from [W71](W71-value-went-to-the-names-new-column.md). The value stays in the list, and must be typed again.

**Cause.** The merged column keeps one of the two IDs, and the page knows a column by its ID.

**Still open.** Falling back on the name was considered and not tried. Without the history, that can't be told from a column that was dropped and made anew, where W71 asks for a refusal. `internal/ui/e2e/open.test.js` shows it.
