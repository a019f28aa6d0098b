# W35: the form began a row of links in its key

**Found by** a tester of the page's fixes, a model. The second row's first value became its key.

**Cause.** If every other field was kept from the last row, the form fell back on its first field.

**Fix.** It falls back on the field in which it opened.

**Test.** `internal/ui/e2e/form-starts-at-key-if-all-is-kept.test.js`.

**Cost.** None was measured.
