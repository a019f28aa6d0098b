# A330: a conflict row named the wrong authors beside a waiting renumbering

**Found by** the tester of field stories, a model.

**How it showed.** A later branch of the review renumbered a visit again. The conflict row over its count named the renumberer and nobody, and the overruled author was not told.

**Cause.** The row's ID was read from the merged tables under the conflict's key, which the row had left.

**Fix.** The ID is the one that the conflict got in its turn.

**Test.** `overruled-author-is-unnamed-beside-a-waiting-renumbering`.

**Cost.** None.
