# M25: a rebuild in batches put an edit on another row

A review of the design, by a model, found it.

**How it showed.** Two statements copied the rows with `id + 1`, and a note on the ford landed on the marsh.

**The cause.** The second statement's moves were recorded after the first's, though both started from the old table's keys.

**The fix.** A later batch into a table with a key marks the copy as untraced if any batch has moves. See [M3](M3-rebuild-merged-by-key.md).

**Tests.** `merges/rebuild-in-batches-misplaces-edit`, and the stories of M3.

**The cost.** Such a rebuild clashes whole with edits of its table.
