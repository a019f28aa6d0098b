# A317: a revert names a colleague as the deleter

**Found by** the tester of field stories, a model.

**How it showed.** The revert of a deletion that had won a review named Ana, who had only edited the row, as its deleter.

**Cause.** Likely, by the finder's reading: `findAuthors` in `conflict/authors.go` reads only the commits after the reverted one, and takes her edit for the write of no row.

**Fix.** None. It is open. No cure was tried.

**Test.** `revert-names-a-colleague-as-the-deleter`, which is expected to fail.

**Cost.** None.
