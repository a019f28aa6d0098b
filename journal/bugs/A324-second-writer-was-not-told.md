# A324: only one of two equal writers heard that the value was overruled

**Found by** the tester of field stories, a model.

**How it showed.** Ana and Cy each corrected a count to 13, and the curator took Ben's 14. Only Cy was told.

**Cause.** A conflict row names one author for a side, and a merge with answers only to plain cells noted no consequences.

**Fix.** It notes them if the search for authors meets two people who wrote a side's value.

**Test.** `second-writer-of-an-overruled-value-is-not-told`.

**Cost.** Such a merge reads the edits since its base once more.
