# W46: a refused addition stayed listed after it was amended in its cell

**Found by** a tester of the page's fixes, a model. A refused +3 was amended to +4 and saved, and the list still offered to add the +3.

**Cause.** In a stored row, every addition was taken to come on top of a refused one.

**Fix.** An amended addition replaces the refused one that its cell showed, and no other.

**Test.** `internal/ui/e2e/amended-addition-stays-listed.test.js`.

**Cost.** Not measured.
