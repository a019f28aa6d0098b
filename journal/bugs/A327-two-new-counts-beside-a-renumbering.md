# A327: two new counts can't be added after their visit is renumbered

**Found by** the tester of field stories, a model.

**How it shows.** Ana and Ben each enter a heron in a visit whose number the office corrects. `resolve --add` leaves the conflict row open, so the curator must type the sum. Nothing is lost.

**Likely cause.** The review's base has a placeholder for the held row, which the merge by identity takes for a row of the base with unknown cells. Nor does `cellAt` take any row for inserted in a table that is merged by identity.

**Still open.** No fix was tried. The placeholder makes work that went on in a held row clash, so taking it for no row needs a search with the model of the merge.

**Test.** `two-new-counts-cannot-be-added-after-their-visit-is-renumbered`, which is expected to fail.
