# W60: a new row went under the parent that had taken its own parent's key

**Found by** a tester of the page's fixes, a model. A sample for the weir was saved at the ford, after a sync had traded the sites' keys.

**Cause.** A picked or copied reference was sent as its key alone.

**Fix.** It is sent with a sighting of the parent that was seen, and refused unless that row still has its key, its title and the value referred to. That holds for references of several columns, and to a column that is not the key.

**Test.** `TestAReferenceStandsOnlyForTheParentThatWasSeen`, and in `internal/ui/e2e`, `new-row-goes-under-the-keys-new-parent.test.js` and `namesake-takes-the-parents-key.test.js`.

**Cost.** Each row that the page reads looks up and sights its parents. That was not measured. A reference is refused if its parent is renamed or renumbered while the row is typed.

**A first try.** It compared only the parent's title, which doesn't tell two sites of one name apart.
