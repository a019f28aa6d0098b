# A175: a sorted sheet came in twice

The tester of reverts, a model, found it.

**How it showed.** Bob sorted a sheet that Ann had imported, and imported it too. Its rows had made-up keys, and each was there twice.

**The cause.** The import looked for an earlier file's first 16 rows only in their old order. That keeps common rows, which any file has somewhere, from raising the question.

**The fix.** If the file has most of those 16 in any order, it is compared with all the rows that the earlier commit added. The import asks if they are the same rows, each as often. It also asks if nine in ten of the smaller lot are shared, these are at least 16, and at most one in ten of the file's rows repeats another. Dropping the order alone was not built: a long file of common rows has any sample.

**What is left.** A sheet that was sorted and also edited is not recognised if it is short or full of repeats. Another day's sheet looks the same.

**Tests.** `sorted-sheet-comes-in-twice`, and the seeded sheets of `files/again_sorted_test.go`, some of which must come in unasked.

**The cost.** The rows of each earlier import whose sample is mostly in the file are read. That was not timed.
