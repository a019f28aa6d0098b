# W34: a refused value went to the row that had its key by then

**Found by** a tester of the page's fixes, a model. A value for the weir was corrected after a restart, and the mill got it.

**Cause.** The title that guards an edit was not kept with a refused one, and a second try dropped it.

**Fix.** It is kept, and a second try sends it. It is dropped only once the person has been told that the key has another title. The person's own edit of that title carries it along.

**Test.** `internal/ui/e2e/refused-value-goes-to-keys-new-row.test.js`.

**Cost.** A correction is refused once if a colleague has changed its row's title meanwhile.
