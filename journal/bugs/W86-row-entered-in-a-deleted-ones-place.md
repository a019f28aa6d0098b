# W86: a value went to a row that was entered in a deleted one's place, unless SQL entered it

**Found by** the tester of the page's fixes, a model. Ben deleted row 2 and entered another under that key, on the page, by an import, or in two commits that he undid and made as one. Ana's half-typed value for the old row was saved in the new one after her sync.

**Cause.** Only SQL set the mark of [W83](W83-script-retyped-rows-under-other-keys.md). The other writers listed the key as vacated, and a commit drops that list.

**Fix.** The book of vacated keys sets the mark when the inserted row differs from the committed one (`noteRow` in `internal/data/vacated/book.go`). It also counts a departure from that key, since on one laptop a deletion from a clean working set counted none.

**What would not do.** A mark for every listed key would also follow a deletion that Ctrl+Z has taken back, and cast doubt on the whole table.

**Test.** `internal/ui/e2e/row-entered-in-a-deleted-ones-place.test.js`.

**Cost.** Such a commit has field 71. After it, a value for any row of that table that has changed too is refused until its cell is clicked.
