# M90: a typed row keeps an edit that a watch brought before the old row came back

This is open. The tester of the fixes of the merge and the review, a model, saw it beside [M86](M86-typed-row-after-a-watch-brings-a-key-type.md).

**How it shows.** Ann deletes the weir and types the spring in as site 1. Before she commits, `sync --watch` brings a colleague's note about the weir. A query then brings the weir back as site 4, and the note stays on the spring. Without the watch there is a tangle.

**Cause.** Until a query refills the table, a row that is typed in under a committed key [is the old row](../../docs/keys.md). So the update merges the note into it, as it would if she had committed first. The refill marks the row as another one only afterwards.

**Weighed, and not built.** The update could decline whenever it changes a row under a listed key. That would stop a watch for every uncommitted `REPLACE` of a row that a colleague edits, and would miss a new child of that row.

**Test.** `merges/typed-row-keeps-an-edit-that-a-watch-brought`, which is expected to fail.
