# W82: a value that had no place went with its tab

**Found by** a tester of the page's fixes, a model. A value that was typed past the last row was listed as not saved, but the program didn't keep it. The tab warned before it closed, and the next one didn't list the value.

**Cause.** `keepDrafts` in `kept.js` starts no exchange while one is under way. One that found nothing to do still counted as under way for a few microtasks. A value without a place is refused within those, since that takes no call. It was then kept only at the next edit or change of the status.

**Fix.** An exchange starts only if there is something to tell, as the tester proposed. It also ends in the same turn as its last look at the list, which closes a like gap at its end.

**Test.** `internal/ui/e2e/placeless-value-goes-with-its-tab.test.js`.

**Cost.** None.
