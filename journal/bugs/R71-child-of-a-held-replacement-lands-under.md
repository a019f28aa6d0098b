# R71: a child of a held row lands under the old row that had its key

**Found by** the tester of the fixes of splits, refills and answers, a model. If a key is freed in one commit and given to a new row in the next, and that waits for review, a child of the new row lands under the old one.

**Cause.** A key that one commit deletes and another uses has no recorded move, and a merge finds it by reading both commits. Mal's base had both already, so the hold that put the weir back looked like an edit of the spring.

**Fix.** Either commit of a split uses again each held key that its work used again, and so does a rejection of a whole branch (`moves/reuse_withheld.go`). This is worked out in the merge, so it holds for splits that 0.3.0 made.

**Wrong guesses.** The hold did record the replacement, and `bearsOn` did see it. My first version covered only the split's first commit. With `ON UPDATE CASCADE` the join then went through, and the held spring landed unreviewed, with the weir's note. The second version missed rejections.

**Tests.** `reviews/child-of-a-held-replacement-lands-under-the-old-row` and `reviews/work-on-a-held-replacement-reaches-the-old-row`.

**Cost.** A merge that looks for reused keys also walks the work behind each split and rejection on that side. That was not measured.
