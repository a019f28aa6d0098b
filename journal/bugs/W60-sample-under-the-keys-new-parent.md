# W60: a new row went under the parent that had taken its own parent's key (partly open)

**Found by** a tester of the page's fixes, a model. A sample for the weir was saved at the ford, after a sync had traded the sites' keys.

**Cause.** A picked or copied reference was sent as its key alone.

**Fix.** It is sent with the title that was shown, and refused if the key's row now has another.

**Test.** `internal/ui/e2e/new-row-goes-under-the-keys-new-parent.test.js`.

**Cost.** A reference is refused if its parent is renamed while the row is typed.

**Still open.** Parents with the same title or none are not told apart, and references of several columns, or to a column that is not the key, are not checked. That needs a sighting with each reference, which was not tried. `internal/ui/e2e/open.test.js` shows the first case.
