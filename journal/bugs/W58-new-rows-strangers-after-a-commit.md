# W58: values for new rows were refused after a commit

**Found by** a tester of the page's fixes, a model. New rows that a script had corrected took no values after Ctrl+S, and a redo of a corrected key was refused.

**Cause.** A commit drops the moves of new rows, so they are known by their cells, but the page kept their first sightings. A redo used a sighting from before the row was removed and added again.

**Fix.** The page takes the newer sighting of an uncommitted row once the program says that it is the same row. A row that a redo has added again is known by what the tab last saved in it.

**Test.** `internal/ui/e2e/commit-makes-new-rows-strangers.test.js`.

**Cost.** One more request when uncommitted new rows have changed. It was not measured.
