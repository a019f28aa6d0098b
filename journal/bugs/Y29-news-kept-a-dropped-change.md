# Y29: an author heard "kept yours" of a dropped change

The tester of short stories, a model, found it.

**How it showed.** Two people each took 6 from 10. The curator took Ben's, and Ana was told twice that hers was kept.

**The cause.** The news went by equal values. The second line was a consequence in the same cell, whose place differs from that of a conflict over a constraint.

**The fix.** If both sides made changes that look alike, the news goes by the side that was taken. That also covers equal additions to an `INTEGER`. A consequence that repeats a conflict row is left out, and so is one that only happens to end at the author's number.

**Tests.** `news-says-kept-for-a-dropped-change`, and `TestAnEqualChangeThatLostIsNotCalledKept`.

**The cost.** None.
