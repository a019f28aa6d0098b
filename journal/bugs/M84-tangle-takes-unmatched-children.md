# M84. A tangle deleted the children of a table that was taken whole

**Found by** the merge's model, at seed 80016832. 0.3.0 has it too.

**How it showed.** The office swapped two sites' numbers, changed the key of `samples` twice, and added a sample. Ana and Ben had each corrected the weir. `theirs` for Ana and then for Ben deleted the weir's sample, which everybody had.

**Cause.** The merge had lost track of the samples. Ben had changed none, so it took that table whole from ours, and all its rows counted as our new ones. After Ana's tangle, our weir could not be matched with his either. His tangle so had the sample on our side only.

**Fix.** If a tangle joins a row of such a table to its parent, the merge gives up on the parents' table (`refuseUnmatchedChildren` in `moves/write.go`). The two then clash as a family, in which each side has all its rows.

**Tests.** `reviews/tangle-takes-the-children-of-a-table-that-is-taken-whole`, and the story in the model's `found.txt`.

**Cost.** The clash is wider: `theirs` also drops our other work in those tables. No time was measured.
